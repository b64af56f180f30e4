import { UnknownPartError } from "./errors.js";
import { isPlainObject, type Json } from "./json.js";

/** The parts of a client that was given no types for them. */
export type AnyParts = Record<string, Json>;

/** What Fencepost holds for one entity: a part for each database. Each call gets its own copy. */
export class EntityRecord<Parts extends object = AnyParts> {
  /** The token of the latest update, or 0 if Fencepost has none. */
  readonly version: number;
  /** The databases that may or may not have a part, because they are hidden, or importing and away. */
  readonly unknownParts: readonly string[];
  /** The parts that the call asked for, if it named any. Every other is unknown too. */
  readonly only: readonly string[] | undefined;
  /** Those of the unknown parts that this client's certificate may not read. */
  readonly hiddenParts: readonly string[];
  readonly #parts: Partial<Parts>;

  /** Applications need this only to test their own update functions. */
  constructor(
    version: number,
    parts: Partial<Parts>,
    unknownParts: readonly string[] = [],
    only?: readonly string[],
    hiddenParts: readonly string[] = [],
  ) {
    this.version = version;
    this.#parts = parts;
    this.unknownParts = unknownParts;
    this.only = only;
    this.hiddenParts = hiddenParts;
  }

  /**
   * That database's part, or `undefined` if it has none.
   *
   * @throws UnknownPartError if nobody knows. Let that out of an update's function, and the update
   * tries again later if the part is only being imported
   */
  part<Name extends keyof Parts & string>(database: Name): Parts[Name] | undefined {
    if (this.only && !this.only.includes(database)) {
      throw new UnknownPartError(
        [database],
        `The part for ${database} is unknown, since "only" does not name it.`,
      );
    }
    if (this.hiddenParts.includes(database)) {
      throw hidden([database]);
    }
    if (this.unknownParts.includes(database)) {
      throw new UnknownPartError([database]);
    }
    return Object.hasOwn(this.#parts, database) ? this.#parts[database] : undefined;
  }

  /**
   * All the parts.
   *
   * @throws UnknownPartError if any is unknown, since the rest would look complete
   */
  parts(): Partial<Parts> {
    if (this.only) {
      throw new UnknownPartError([], "This call asked only for some parts. Call knownParts.");
    }
    if (this.hiddenParts.length > 0) {
      throw hidden(this.hiddenParts);
    }
    if (this.unknownParts.length > 0) {
      throw new UnknownPartError(this.unknownParts);
    }
    return this.knownParts();
  }

  /** The parts that are known, which may not be all. */
  knownParts(): Partial<Parts> {
    return { ...this.#parts };
  }
}

function hidden(databases: readonly string[]): UnknownPartError {
  return new UnknownPartError(
    databases,
    `This client's certificate may not read the part for ${databases.join(", ")}.`,
  );
}

/** Gives nothing unless the answer holds a record. */
export function recordIn<Parts extends object>(
  body: Record<string, unknown>,
): EntityRecord<Parts> | undefined {
  const { version, parts, unknown_parts: unknown = [], only, hidden_parts: hiddenParts } = body;
  return typeof version === "number" && isPlainObject(parts) && Array.isArray(unknown)
    ? new EntityRecord(
        version,
        parts as Partial<Parts>,
        unknown,
        Array.isArray(only) ? only : undefined,
        Array.isArray(hiddenParts) ? hiddenParts : [],
      )
    : undefined;
}
