import type { Json } from "./json.js";

/**
 * Something that has happened, such as an order or a charge. Its database gets it exactly once, in
 * one transaction with the update's part: the part first, and then the events in their order. It is
 * not kept in the record.
 */
export type EntityEvent = {
  database: string;
  /** One that the database's options have a statement for. */
  type: string;
  value: Json;
};
