export { Fencepost } from "./fencepost.js";
export {
  FencepostError,
  RefusedError,
  UnknownOutcomeError,
  UnknownPartError,
  type RefusalCode,
} from "./errors.js";
export type { Deliveries, Delivery } from "./delivery.js";
export type { EntityEvent } from "./event.js";
export { JsonNumber, type Json } from "./json.js";
export type {
  CallOptions,
  ClientOptions,
  PatchOptions,
  ReadOptions,
  UpdateOptions,
} from "./options.js";
export type { Operation, Patch, PatchResult } from "./patch.js";
export { EntityRecord, type AnyParts } from "./record.js";
export type { Change, UpdateFunction, UpdateResult } from "./update.js";
