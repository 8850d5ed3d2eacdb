SET client_min_messages = warning;
DROP SCHEMA public CASCADE;
CREATE SCHEMA public;

CREATE TABLE account (id int4 NOT NULL, balance int8 NOT NULL) WITH (fillfactor = 80);
CREATE TABLE journal (id int8 PRIMARY KEY, payer int4 NOT NULL, payee int4 NOT NULL, amount int4 NOT NULL, memo text);

-- One transfer. It locks the rows in the order of their IDs, so nothing deadlocks, and the
-- house account, which has the highest, is locked for the shortest time.
CREATE FUNCTION transfer(entry int8, payer int4, payee int4, amount int4, memo text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  IF payee < payer THEN UPDATE account SET balance = balance + amount WHERE id = payee; END IF;
  UPDATE account SET balance = balance - amount WHERE id = payer AND balance >= amount;
  IF NOT FOUND THEN
    IF payee < payer THEN UPDATE account SET balance = balance - amount WHERE id = payee; END IF;
    RETURN false;
  END IF;
  IF payee > payer THEN UPDATE account SET balance = balance + amount WHERE id = payee; END IF;
  INSERT INTO journal VALUES (entry, payer, payee, amount, memo);
  RETURN true;
END $$;

-- Many transfers in one commit, each held to its floor in turn. Payers and payees are indexes
-- into the sorted accounts. One statement locks the rows and applies the net changes; the few
-- transfers that turn out to overdraw are then taken back.
CREATE FUNCTION transfer_many(accounts int4[], nets int8[], entries int8[], payers int4[], payees int4[], amounts int4[], memo text)
RETURNS bool[] LANGUAGE plpgsql AS $$
DECLARE balances int8[]; paid bool[];
BEGIN
  WITH old AS (
    UPDATE account SET balance = balance + net FROM unnest(accounts, nets) u(id, net) WHERE account.id = u.id
    RETURNING u.id, balance - net AS balance)
  SELECT array_agg(balance ORDER BY id) INTO balances FROM old;
  FOR i IN 1..cardinality(entries) LOOP
    paid[i] := balances[payers[i]] >= amounts[i];
    IF paid[i] THEN
      balances[payers[i]] := balances[payers[i]] - amounts[i];
      balances[payees[i]] := balances[payees[i]] + amounts[i];
    ELSE
      UPDATE account SET balance = balance + amounts[i] WHERE id = accounts[payers[i]];
      UPDATE account SET balance = balance - amounts[i] WHERE id = accounts[payees[i]];
    END IF;
  END LOOP;
  INSERT INTO journal SELECT entry, accounts[payer], accounts[payee], amount, memo
    FROM unnest(entries, payers, payees, amounts, paid) u(entry, payer, payee, amount, ok) WHERE ok;
  RETURN paid;
END $$;
