export type {
  CallOptions,
  Committed,
  Config,
  Page,
  PutOptions,
  ReadOptions,
  RequestStatus,
  Result,
  ScanOptions,
  WatchOptions,
  WriteOptions,
  Written,
} from "./client";
export { Client } from "./client";
export type { Reason } from "./errors";
export { DeclinedError, InvalidError, OutcomeUnknownError, SeamError, UnavailableError } from "./errors";
export type { Change, Changes, Cursor } from "./feed";
export { Hold } from "./hold";
export type { Data, Integer, Span } from "./input";
export type { Item } from "./item";
export type { AddGuards, Comparison, Field, TransferGuards } from "./transaction";
export { Transaction } from "./transaction";
