import type { MessageInitShape } from "@bufbuild/protobuf";
import { invalid } from "./errors";
import type { Data, Integer, Span } from "./input";
import * as input from "./input";
import * as wire from "./wire_pb";

/**
 * Compares one property of a key, on the left, with an operand. Values compare as bytes, not as numbers.
 * An absent key fails every comparison of its value, and its other properties are 0.
 */
export type Comparison =
  | { exists: boolean }
  | (({ value: Data } | { version: Integer } | { created: Integer } | { modified: Integer }) & {
      relation?: "==" | "!=" | "<" | ">";
    });

/** A piece of a value or a key: text, or a number that the cluster fills in. The counter must be one that the transaction adds to. */
export type Field = string | { commitTime: true } | { balanceOf: string } | { sequenceOf: string };

export interface AddGuards {
  /** Declines the transaction if the total would be lower. */
  min?: Integer;
  /** Declines it if the total would be higher. */
  max?: Integer;
  /** Declines it if the key has no value. */
  mustExist?: boolean;
  /** Puts the total in the operation's result. */
  returnTotal?: boolean;
  /** Takes the counter as one of 128 bits. Once it is beyond 64, every add to it needs this. */
  wide?: boolean;
}

export interface TransferGuards {
  /** The least that the payer may be left with. It is 0 by default. */
  min?: Integer;
  /** The most that the payee may be left with. */
  max?: Integer;
  /** Lets the payer go below 0 without limit, in place of `min`. */
  allowOverdraft?: boolean;
  /** Unless this is false, the transfer is declined if either account is absent. */
  mustExist?: boolean;
  /** As in an add. */
  wide?: boolean;
}

type Add = { keyBytes: Uint8Array; amount: bigint; min?: bigint; max?: bigint; mustExist: boolean; returnTotal?: boolean };
type Operation = MessageInitShape<typeof wire.OperationSchema>;

/** Happens wholly, at one timestamp, or not at all. Conditions and reads see the state just before it. */
export class Transaction {
  readonly #conditions: MessageInitShape<typeof wire.ConditionSchema>[] = [];
  readonly #operations: Operation[] = [];
  #otherwise: Operation[] | undefined;
  #balanced = false;
  /** @internal */
  firstWritten: Uint8Array | undefined;

  constructor(...surplus: never[]) {
    input.none(surplus);
  }

  /** Requires that a key, or every key of a span, passes a comparison. */
  when(subject: Data | Span, comparison: Comparison, ...surplus: never[]): this {
    input.none(surplus);
    const isSpan = typeof subject === "object" && !(subject instanceof Uint8Array);
    const where = isSpan ? { span: spanOf(subject) } : { keyBytes: input.key(subject) };
    return this.#require({ ...where, is: comparisonOf(comparison) });
  }

  /** Requires that the transaction's own timestamp is earlier than one in Unix nanoseconds. */
  before(timestamp: bigint, ...surplus: never[]): this {
    input.none(surplus);
    return this.#require({ commitTime: { before: input.integer("the time", timestamp) } });
  }

  /** Holds exactly when `before` does not. */
  notBefore(timestamp: bigint, ...surplus: never[]): this {
    input.none(surplus);
    return this.#require({ commitTime: { notBefore: input.integer("the time", timestamp) } });
  }

  /** Makes the transaction invalid unless its adds sum to 0, and likewise those after `otherwise`. */
  balanced(...surplus: never[]): this {
    input.none(surplus);
    this.#balanced = true;
    return this;
  }

  /** Makes the operations that follow run only if a condition fails. Without any, the transaction is then declined. */
  otherwise(...surplus: never[]): this {
    input.none(surplus);
    if (this.#otherwise) {
      throw invalid("a transaction has only one otherwise()");
    }
    this.#otherwise = [];
    return this;
  }

  get(key: Data, ...surplus: never[]): this {
    input.none(surplus);
    return this.#then({ case: "get", value: { keyBytes: input.key(key) } });
  }

  scan(span: Span, ...surplus: never[]): this {
    input.none(surplus);
    return this.#then({ case: "scan", value: spanOf(span) });
  }

  /**
   * A key that is made of fields begins with text, and has a `sequenceOf` or a `commitTime`, padded to 19 digits so that keys sort by it.
   * The result has that key. If it exists, the transaction is declined.
   */
  put(key: Data | readonly Field[], value: Data | readonly Field[], ...surplus: never[]): this {
    input.none(surplus);
    const content = Array.isArray(value) ? { fields: value.map(fieldOf) } : { valueBytes: input.bytes("a value", value as Data) };
    if (Array.isArray(key)) {
      const text = key
        .slice(
          0,
          Math.max(
            key.findIndex((field) => typeof field !== "string"),
            0,
          ),
        )
        .join("");
      return this.#then({ case: "put", value: { keyFields: key.map(fieldOf), ...content } }, Buffer.from(text));
    }
    const keyBytes = input.key(key as Data);
    return this.#then({ case: "put", value: { keyBytes, ...content } }, keyBytes);
  }

  delete(key: Data, ...surplus: never[]): this {
    input.none(surplus);
    const keyBytes = input.key(key);
    return this.#then({ case: "delete", value: { keyBytes } }, keyBytes);
  }

  deleteSpan(span: Span, ...surplus: never[]): this {
    input.none(surplus);
    const value = spanOf(span);
    return this.#then({ case: "deleteSpan", value }, value.startBytes);
  }

  /** Adds to a counter, which is decimal text and 0 if absent. */
  add(key: Data, amount: Integer, guards: AddGuards = {}, ...surplus: never[]): this {
    input.none(surplus);
    input.only(guards, ["min", "max", "mustExist", "returnTotal", "wide"]);
    const bits = bitsOf(guards);
    const [min, max] = [input.optionalInteger("min", guards.min, bits), input.optionalInteger("max", guards.max, bits)];
    const [mustExist, returnTotal] = [input.flag("mustExist", guards.mustExist), input.flag("returnTotal", guards.returnTotal)];
    return this.#add(
      { keyBytes: input.key(key), amount: input.integer("the amount", amount, bits), min, max, mustExist, returnTotal },
      bits,
    );
  }

  /** Is two adds. By default it refuses an overdraft and a missing account. */
  transfer(from: Data, to: Data, amount: Integer, guards: TransferGuards = {}, ...surplus: never[]): this {
    input.none(surplus);
    input.only(guards, ["min", "max", "allowOverdraft", "mustExist", "wide"]);
    const bits = bitsOf(guards);
    const [payer, payee, sum] = [input.key(from), input.key(to), input.integer("the amount", amount, bits)];
    const mustExist = input.flag("mustExist", guards.mustExist, true);
    const overdraft = input.flag("allowOverdraft", guards.allowOverdraft);
    const [min, max] = [input.optionalInteger("min", guards.min, bits), input.optionalInteger("max", guards.max, bits)];
    if (sum < 0n) {
      throw invalid("the amount is negative: exchange the payer and the payee");
    }
    if (Buffer.compare(payer, payee) === 0) {
      throw invalid("the payer and the payee are the same key");
    }
    if (overdraft && min !== undefined) {
      throw invalid("give either min or allowOverdraft");
    }
    this.#add({ keyBytes: payer, amount: -sum, min: overdraft ? undefined : (min ?? 0n), mustExist }, bits);
    return this.#add({ keyBytes: payee, amount: sum, max, mustExist }, bits);
  }

  #add(add: Add, bits: number): this {
    if (bits === 64) {
      return this.#then({ case: "add", value: add }, add.keyBytes);
    }
    const { amount, min, max, ...rest } = add;
    const wide = { amount: `${amount}`, min: min?.toString(), max: max?.toString() };
    return this.#then({ case: "add", value: { ...rest, wide } }, add.keyBytes);
  }

  /** @internal Returns a copy, which later calls do not change. */
  message(): MessageInitShape<typeof wire.TransactionSchema> {
    const [conditions, operations] = [this.#conditions.slice(), this.#operations.slice()];
    return { conditions, operations, otherwise: this.#otherwise?.slice(), balanced: this.#balanced };
  }

  #require(condition: MessageInitShape<typeof wire.ConditionSchema>): this {
    if (this.#otherwise) {
      throw invalid("a condition comes after otherwise(), whose operations can have none of their own");
    }
    this.#conditions.push(condition);
    return this;
  }

  #then(kind: Operation["kind"], written?: Uint8Array): this {
    (this.#otherwise ?? this.#operations).push({ kind });
    this.firstWritten ??= written;
    return this;
  }
}

function bitsOf({ wide }: { wide?: boolean }): number {
  return input.flag("wide", wide) ? 128 : 64;
}

function spanOf(span: Span): ReturnType<typeof input.span> {
  input.only(span, input.spanOptions);
  return input.span(span);
}

const { EQUAL, NOT_EQUAL, LESS, GREATER } = wire.Comparison_Relation;
const relations = new Map([
  ["==", EQUAL],
  ["!=", NOT_EQUAL],
  ["<", LESS],
  [">", GREATER],
]);

/** @internal */
export function comparisonOf(comparison: Comparison): MessageInitShape<typeof wire.ComparisonSchema> {
  const { relation: sign = "==", ...operands } = { relation: undefined, ...comparison };
  const relation = relations.get(sign) ?? input.refuse("relation", '"==", "!=", "<" or ">"', sign);
  const [name, value] = sole(operands);
  if (name === "value") {
    return { relation, operand: { case: "valueBytes", value: input.bytes(name, value as Data) } };
  }
  if (name === "version" || name === "created" || name === "modified") {
    return { relation, operand: { case: name, value: input.integer(name, value as Integer) } };
  }
  if (name === "exists" && typeof value === "boolean") {
    return { relation, operand: { case: name, value } };
  }
  return input.refuse("a comparison", "one of value, version, created, modified and exists", comparison);
}

function fieldOf(field: Field): MessageInitShape<typeof wire.Operation_FieldSchema> {
  const [name, value] = typeof field === "string" ? ["text", field] : sole({ ...field });
  if (name === "text" || name === "balanceOf" || name === "sequenceOf") {
    return { kind: { case: name, value: input.text(name, value as string) } };
  }
  if (name === "commitTime" && value === true) {
    return { kind: { case: name, value } };
  }
  return input.refuse("a field", "a string, or one of commitTime, balanceOf and sequenceOf", field);
}

/** Returns the name and the value of an object's property, if it has just one. */
function sole(object: object): [name?: string, value?: unknown] {
  const [first, second] = Object.entries(object);
  return first && !second ? first : [];
}
