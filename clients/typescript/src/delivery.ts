import { isRefusal } from "./errors.js";
import { isPlainObject } from "./json.js";
import type { Request } from "./router.js";
import type { Scope } from "./scope.js";

/** The leader answers a little before the call gives up, and so says how each database stands. */
const SHARE_OF_TIMEOUT_TO_WAIT = 0.9;

/** What had become of a saved update in one database. Whatever the state, never send it again. */
export interface Delivery {
  readonly database: string;
  /** `parked` means that it, or an earlier update, is held back until the cause is mended. */
  readonly state: "applied" | "parked" | "given_up" | "lost" | "timed_out";
  /** Why it is parked, such as `REJECTED` or `CONFLICT`. */
  readonly reason?: string;
  /** The update that holds the entity's others back. */
  readonly parkedToken?: number;
}

export interface Deliveries {
  /** Whether every one of the databases has applied the update. */
  readonly delivered: boolean;
  readonly deliveries: readonly Delivery[];
}

/** @internal */
export function awaitRequest(
  path: string,
  version: number,
  databases: readonly string[],
  call: Scope,
): Request<Deliveries> {
  const waitMs = () => Math.floor(call.remainingMs() * SHARE_OF_TIMEOUT_TO_WAIT);
  return {
    kind: "await",
    nextCopy: () => ({
      method: "POST",
      path: `${path}/await`,
      body: JSON.stringify({ version, wait_for: databases, wait_ms: waitMs() }),
    }),
    read: deliveriesIn,
  };
}

/**
 * A refusal could be taken for the write's own, which would then be sent again.
 *
 * @internal
 */
export function asTimedOut(error: unknown, databases: readonly string[]): Deliveries {
  if (!["BUSY", "NO_QUORUM", "ABORTED"].some((code) => isRefusal(error, code))) {
    throw error;
  }
  return {
    delivered: false,
    deliveries: databases.map((database) => ({ database, state: "timed_out" })),
  };
}

function deliveriesIn({ delivered, deliveries }: Record<string, unknown>): Deliveries | undefined {
  return typeof delivered === "boolean" &&
    Array.isArray(deliveries) &&
    deliveries.every(isPlainObject)
    ? { delivered, deliveries: deliveries.map(deliveryIn) }
    : undefined;
}

function deliveryIn({ database, state, reason, parked_token }: Record<string, unknown>): Delivery {
  return {
    database: String(database),
    state: state as Delivery["state"],
    ...(state === "parked" && { reason: String(reason), parkedToken: Number(parked_token) }),
  };
}
