import type { Integer, Span } from "./input";
import * as input from "./input";
import { Transaction } from "./transaction";

const PREFIX = "hold/";
const DIGITS = 19;

/**
 * Money that is set aside until a time. It lies in a counter of its own, PREFIX/EXPIRY/ID/PAYER, so the books still add up.
 * The key names the expiry and the payer, so no caller can get those wrong, and a scan finds the holds that are due.
 * Each step is a transaction for `commit`, to which you may add your own lines.
 */
export class Hold {
  readonly key: string;

  constructor(
    readonly id: string,
    readonly payer: string,
    /** In Unix nanoseconds. Take it once from `now()`, and save it with the ID. */
    readonly expiresAt: bigint,
    prefix = PREFIX,
  ) {
    if (!/^[^/]+$/.test(input.text("the hold's ID", id))) {
      input.refuse("the hold's ID", 'some text without a "/"', id);
    }
    this.key = `${timeKey(prefix, expiresAt)}/${id}/${input.text("the payer", payer)}`;
  }

  /** Returns the hold that has a key. */
  static of(key: string, prefix = PREFIX): Hold {
    const rest = input.text("the key", key).startsWith(prefix) ? key.slice(prefix.length) : "";
    const [, time, id, payer] = /^(\d{19})\/([^/]+)\/(.+)$/s.exec(rest) ?? input.refuse("the key", "that of a hold", key);
    return new Hold(id as string, payer as string, BigInt(time as string), prefix);
  }

  /** The span of the holds that expired before a time. */
  static expired(now: bigint, prefix = PREFIX): Span {
    return { start: `${prefix}0`, end: timeKey(prefix, now) };
  }

  /** Takes the amount from the payer, who must have it. `wide` is as in an add. */
  authorize(amount: Integer, options: { wide?: boolean } = {}, ...surplus: never[]): Transaction {
    input.none(surplus);
    input.only(options, ["wide"]);
    const [sum, wide] = [positive(amount), options.wide];
    const hold = new Transaction().before(this.expiresAt).when(this.key, { exists: false }).balanced();
    return hold.add(this.payer, -sum, { min: 0, mustExist: true, wide }).add(this.key, sum, { wide });
  }

  /** Pays some or all of what is left. It is declined from the moment of the expiry, whether or not the hold has been released. */
  capture(payee: string, amount: Integer, options: { wide?: boolean } = {}, ...surplus: never[]): Transaction {
    input.none(surplus);
    input.only(options, ["wide"]);
    return new Transaction().before(this.expiresAt).transfer(this.key, payee, positive(amount), options).balanced();
  }

  /**
   * Gives the payer what is left, which is the value that you read from `key`. If that has changed it is declined, so read again.
   * The payer must exist, and may have become wide since.
   */
  void(left: Integer, ...surplus: never[]): Transaction {
    input.none(surplus);
    const sum = input.integer("what is left", left, 128);
    return new Transaction()
      .when(this.key, { value: `${sum}` })
      .add(this.payer, sum, { mustExist: true, wide: true })
      .delete(this.key);
  }

  /** Is `void`, but is declined before the expiry. */
  release(left: Integer, ...surplus: never[]): Transaction {
    input.none(surplus);
    return this.void(left).notBefore(this.expiresAt);
  }
}

function timeKey(prefix: string, time: bigint): string {
  const digits = `${input.integer("the time", time)}`;
  return digits.length === DIGITS && time > 0n
    ? input.text("the prefix", prefix) + digits
    : input.refuse("the time", "in Unix nanoseconds", time);
}

function positive(amount: Integer): bigint {
  const sum = input.integer("the amount", amount, 128);
  return sum > 0n ? sum : input.refuse("the amount", "positive", amount);
}
