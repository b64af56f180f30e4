import { isRefusal } from "./errors.js";
import { stringify, type Json, type JsonNumber } from "./json.js";
import { ASKING_THE_TIME, MadeUpKeys } from "./keys.js";
import { naming, wholeNumber, type PatchOptions } from "./options.js";
import { recordIn, type AnyParts, type EntityRecord } from "./record.js";
import type { Request, Router } from "./router.js";
import type { Scope } from "./scope.js";

/**
 * An operation of JSON Patch (RFC 6902), or `increment`, which counts from 0. Paths are JSON
 * Pointers, where `""` is the whole part.
 */
export type Operation =
  | { op: "add" | "replace" | "test"; path: string; value: Json }
  | { op: "increment"; path: string; value: number | bigint | JsonNumber }
  | { op: "remove"; path: string }
  | { op: "move" | "copy"; from: string; path: string };

/** The operations for each database named. A part that does not exist starts as `{}`. */
export type Patch<Parts extends object = AnyParts> = {
  [Name in keyof Parts]?: readonly Operation[];
};

export interface PatchResult<Parts extends object = AnyParts> {
  /** The patch's token or, if it had nothing but tests, the version that passed them. */
  readonly version: number;
  /**
   * The parts that it did not merely test, as it left them. One that it deleted is `null`. Looking
   * at a part of `only` that is unknown or hidden throws an `UnknownPartError`.
   */
  readonly parts: { [Name in keyof Parts]?: Parts[Name] | null };
}

/** A refusal of a key's date tells the log's time, so the second is nearly always right. */
const MAX_IDENTITIES = 4;

interface PatchRequest<T> extends Request<T> {
  /** False if the key is the caller's. */
  takeNewKey(): boolean;
  /** Goes first, and is refused. A misdated patch whose answer is lost could never be settled. */
  readonly askingTheTime: Request<T> | undefined;
}

/** @internal */
export function patchRequest<Parts extends object>(
  path: string,
  patch: Patch<Parts>,
  sharedKeys: MadeUpKeys,
  options: PatchOptions,
): PatchRequest<PatchResult<Parts>> {
  const keys = new MadeUpKeys(sharedKeys);
  const { events, only, ifVersion, idempotencyKey = keys.next() } = options;
  const headers = naming(options.actor);
  if (ifVersion !== undefined) {
    headers["if-match"] = `"${wholeNumber("ifVersion", ifVersion, 0, Number.MAX_SAFE_INTEGER)}"`;
  }
  if (idempotencyKey !== false) {
    // A header loses the spaces at its ends, which would make one key of two.
    if (typeof idempotencyKey !== "string" || !/^[!-~]+$/.test(idempotencyKey)) {
      throw new TypeError("An idempotency key is printable ASCII without spaces.");
    }
    headers["idempotency-key"] = idempotencyKey;
  }
  const body = stringify({ parts: patch, events, only, allow_unknown_parts: true });
  const hear = (answer: Record<string, unknown>) => keys.hear(answer);
  const question: Request<never> = {
    kind: "read",
    nextCopy: () => ({ method: "PATCH", path, headers: ASKING_THE_TIME, body }),
    read: () => undefined,
    hear,
  };
  return {
    askingTheTime:
      options.idempotencyKey === undefined && keys.shardsDiffer() ? question : undefined,
    kind: idempotencyKey === false ? "bare patch" : "patch",
    nextCopy: () => ({ method: "PATCH", path, headers, body }),
    read(answer) {
      const record = recordIn<Parts>(answer);
      return record && { version: record.version, parts: partsOf(record, only ?? []) };
    },
    hear,
    takeNewKey() {
      if (options.idempotencyKey === undefined) {
        keys.misdated();
        headers["idempotency-key"] = keys.next();
      }
      return options.idempotencyKey === undefined;
    },
  };
}

function partsOf<Parts extends object>(
  record: EntityRecord<Parts>,
  askedFor: readonly string[],
): Partial<Parts> {
  const parts = record.knownParts();
  for (const database of askedFor) {
    // The answer to a repeat may hold fewer parts than it has asked for.
    if (record.unknownParts.includes(database) || record.only?.includes(database) === false) {
      const get = () => record.part(database as keyof Parts & string);
      Object.defineProperty(parts, database, { get, enumerable: true, configurable: true });
    }
  }
  return parts;
}

/** @internal */
export async function sendPatch<T>(
  router: Router,
  request: PatchRequest<T>,
  scope: Scope,
): Promise<T> {
  for (let identities = 1; ; identities++) {
    try {
      return await router.send((identities === 1 && request.askingTheTime) || request, scope);
    } catch (error) {
      if (!isRefusal(error, "TOO_OLD") || identities === MAX_IDENTITIES || !request.takeNewKey()) {
        throw error;
      }
    }
  }
}
