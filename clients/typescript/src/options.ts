import type { EntityEvent } from "./event.js";

/** What every call takes. */
export interface CallOptions {
  /** When the call gives up, retries included. From 1 to 600,000; the default is 30,000. */
  timeoutMs?: number | undefined;
  /**
   * Ends the call as its timeout would, and with the same true outcome: it is refused as `ABORTED`,
   * or is unknown if a write has left. The signal's reason is the error's `cause`.
   */
  signal?: AbortSignal | undefined;
}

export interface ReadOptions extends CallOptions {
  /**
   * The parts to fetch. Any other is unknown, though an update may still write it. A patch returns
   * these in place of the changed ones, so with `[]` its receipt stays small.
   */
  only?: readonly string[] | undefined;
  /** For whom the call acts. The databases' statements and the nodes' access log get it. */
  actor?: string | undefined;
}

export interface UpdateOptions extends ReadOptions {
  /**
   * How long others wait if this process freezes or dies with the lock. From 10 to 60,000; the
   * default is 2,000. It is renewed while the function runs.
   */
  leaseMs?: number | undefined;
  /**
   * The function runs only once these databases have applied all of the entity's updates, so that
   * its queries there see them all. To wait for your own write, call `awaitDelivery`.
   */
  lockAfterDelivery?: readonly string[] | undefined;
}

export interface PatchOptions extends ReadOptions {
  /** They are saved only if the whole patch is. With any, the patch may be `{}`. */
  events?: readonly EntityEvent[] | undefined;
  /** Refuses the patch with `PRECONDITION_FAILED` unless this is the version. 0 is a new entity. */
  ifVersion?: number | undefined;
  /**
   * Makes the patch take effect once, however often and by whichever process it is sent with this
   * key, which is printable ASCII without spaces. By default each call makes up a key for its own
   * retries. With `false` the nodes keep no receipt for a day, and a lost answer is *unknown*.
   */
  idempotencyKey?: string | false | undefined;
}

/** The defaults for every call, and what holds for the client as a whole. */
export interface ClientOptions extends Omit<
  UpdateOptions,
  "signal" | "lockAfterDelivery" | "only" | "actor"
> {
  /** How long a node may answer nothing, not even a ping, before it is left. Default: 2,000. */
  silenceMs?: number | undefined;
  /** Further calls are refused at once with `BUSY`. Each needs a connection. Default: 10,000. */
  maxOpenCalls?: number | undefined;
  /**
   * What `fetch` connects with. For nodes with TLS, give their `https://` URLs, and here an `Agent`
   * of the package `undici` that has the certificate. See docs/security.md.
   */
  dispatcher?: object | undefined;
}

/** A node lets nobody wait longer for a lock, and keeps a commit's receipt no longer. */
export const MAX_TIMEOUT_MS = 600_000;

/** `fetch` sends a byte for each character, and drops the spaces at a header's ends. */
export function naming(actor: string | undefined): Record<string, string> {
  const bytes = new TextEncoder().encode(actor ?? "");
  if (bytes.length > 256 || /[\p{Cc}\p{Surrogate}]|^ | $/u.test(actor ?? "")) {
    throw new TypeError(
      "An actor has at most 256 bytes, no control characters, and no space at either end.",
    );
  }
  return actor ? { "fencepost-actor": String.fromCharCode(...bytes) } : {};
}

export function wholeNumber(name: string, value: number, least: number, most: number): number {
  if (!Number.isInteger(value) || value < least || value > most) {
    throw new RangeError(`${name} must be a whole number from ${least} to ${most}.`);
  }
  return value;
}
