// Checks what callers pass, since JavaScript's have no compiler to do it, and protobuf would round, wrap or replace.

import { inspect } from "node:util";
import { invalid } from "./errors";

/** A key or a value: text, which is stored as UTF-8, or bytes. */
export type Data = string | Uint8Array;

/** A whole number. A `number` is refused if it may have been rounded. */
export type Integer = bigint | number;

/** The keys that begin with `prefix`, or those from `start` up to but not including `end`. */
export interface Span {
  prefix?: Data;
  start?: Data;
  end?: Data;
}

export const spanOptions = ["prefix", "start", "end"] as const;

export function refuse(name: string, expected: string, value: unknown): never {
  throw invalid(`${name} must be ${expected}, and is ${inspect(value, { depth: 0, maxStringLength: 40, maxArrayLength: 4 })}`);
}

/** Refuses an argument that a call does not take, which might be a guard or a request ID. */
export function none(surplus: readonly unknown[]): void {
  const extra = surplus.find((argument) => argument !== undefined);
  if (extra !== undefined) {
    refuse("an argument past the last that this call takes", "left out", extra);
  }
}

/** Refuses a misspelled option, which might be a guard or a request ID. */
export function only<T extends object>(options: T, names: readonly (keyof T)[]): void {
  // A Promise or a Map would pass for no options. The prototype would not tell, since a test runner's objects have another.
  if (Object.prototype.toString.call(options) !== "[object Object]") {
    refuse("the options", "an object of names and values", options);
  }
  for (const name in options) {
    if (!names.includes(name)) {
      throw invalid(`there is no option "${name}" here, only ${names.join(", ")}`);
    }
  }
}

export function text(name: string, value: string): string {
  if (typeof value !== "string") {
    refuse(name, "a string", value);
  }
  if (!value.isWellFormed()) {
    refuse(name, "text without a lone surrogate", value);
  }
  return value;
}

/** Returns a copy, which the caller cannot change between attempts. */
export function bytes(name: string, value: Data): Uint8Array {
  if (typeof value === "string" || value instanceof Uint8Array) {
    return Buffer.from(typeof value === "string" ? text(name, value) : value);
  }
  return refuse(name, "a string or a Uint8Array", value);
}

export function key(value: Data): Uint8Array {
  const result = bytes("a key", value);
  return result.length > 0 ? result : refuse("a key", "at least one byte", value);
}

export function integer(name: string, value: Integer, bits = 64): bigint {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    refuse(name, "a bigint, or a whole number below 2**53", value);
  }
  const result = BigInt(value);
  return BigInt.asIntN(bits, result) === result ? result : refuse(name, `from -(2**${bits - 1}) to 2**${bits - 1} - 1`, value);
}

export function optionalInteger(name: string, value: Integer | undefined, bits = 64): bigint | undefined {
  return value === undefined ? undefined : integer(name, value, bits);
}

export function flag(name: string, value: boolean | undefined, usually = false): boolean {
  return value === undefined ? usually : typeof value === "boolean" ? value : refuse(name, "true or false", value);
}

export function list<T>(name: string, value: readonly T[]): readonly T[] {
  return Array.isArray(value) ? value : refuse(name, "an array", value);
}

export function duration(name: string, value: number | undefined, usually: number): number {
  if (value === undefined) {
    return usually;
  }
  return typeof value === "number" && value >= 1 && value < 2 ** 31 ? value : refuse(name, "from 1 to 2**31 - 1", value);
}

export function span({ prefix, start, end }: Span): { startBytes?: Uint8Array; endBytes?: Uint8Array } {
  if (prefix === undefined) {
    return {
      startBytes: start === undefined ? undefined : bytes("start", start),
      endBytes: end === undefined ? undefined : bytes("end", end),
    };
  }
  if (start !== undefined || end !== undefined) {
    throw invalid("a span has either a prefix, or a start and an end");
  }
  const startBytes = bytes("prefix", prefix);
  const last = startBytes.findLastIndex((byte) => byte < 0xff);
  return { startBytes, endBytes: Uint8Array.from(startBytes.subarray(0, last + 1), (byte, i) => (i === last ? byte + 1 : byte)) };
}
