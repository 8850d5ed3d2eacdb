/** Why a request was declined. A repeat under the same request ID is declined again. */
export const declines = [
  "BELOW_MIN",
  "ABOVE_MAX",
  "CONDITION_FAILED",
  "KEY_ABSENT",
  "KEY_EXISTS",
  "NOT_A_COUNTER",
  "OVERFLOW",
  "READS_TOO_LARGE",
] as const;

/** What may be wrong with a request. */
export const mistakes = [
  "INVALID",
  "NOT_FOUND",
  "OTHER_CLUSTER",
  "PERMISSION_DENIED",
  "REQUEST_ID_REUSED",
  "TIMESTAMP_IN_FUTURE",
  "TIMESTAMP_TOO_OLD",
] as const;

/** The reasons of the API's schema. */
export type Reason =
  | (typeof declines)[number]
  | (typeof mistakes)[number]
  | "UNAVAILABLE"
  | "OVERLOADED"
  | "REFUSED"
  | "OUTCOME_UNKNOWN"
  | "REQUEST_ID_FORGOTTEN";

/** Every error of this package is one of the four subclasses. */
export abstract class SeamError extends Error {
  /** The write's ID and date. Repeat it with both, and it cannot apply twice. */
  requestId?: string;
  requestDate?: bigint;

  constructor(
    readonly reason: Reason,
    message: string,
  ) {
    super(message);
  }
}

/** The cluster said no, and nothing changed. */
export class DeclinedError extends SeamError {
  override readonly name = "DeclinedError";
  /** The condition or the operation of a transaction that was the cause, counted from 0. A transfer is two operations. */
  index?: number;
  /** The counter as it stood, with BELOW_MIN and ABOVE_MAX. */
  total?: bigint;
}

/** The request is wrong or not allowed, and changed nothing. */
export class InvalidError extends SeamError {
  override readonly name = "InvalidError";
}

/** The call could not be served in time. It changed nothing, and may be repeated. */
export class UnavailableError extends SeamError {
  override readonly name = "UnavailableError";
}

/**
 * The write may have applied, or may yet. Repeat it with the error's requestId and requestDate to find out.
 * If the reason is REQUEST_ID_FORGOTTEN, no repeat can tell, and you must check your own records.
 */
export class OutcomeUnknownError extends SeamError {
  override readonly name = "OutcomeUnknownError";
}

export function invalid(message: string): InvalidError {
  return new InvalidError("INVALID", message);
}
