import { isRefusal, RefusedError, UnknownPartError } from "./errors.js";
import type { EntityEvent } from "./event.js";
import { Grant, type LockTerms } from "./grant.js";
import { isPlainObject, stringify } from "./json.js";
import type { AnyParts, EntityRecord } from "./record.js";
import type { Router } from "./router.js";
import { Backoff, type Scope } from "./scope.js";

/**
 * What one update writes: a new part for each database named, or `null` to delete it. Parts not
 * named stay as they are, so `{}` writes nothing. No database can be called `$events`.
 */
export type Change<Parts extends object = AnyParts> = {
  [Name in keyof Parts]?: Parts[Name] | null | undefined;
} & { $events?: EntityEvent[] | undefined };

/**
 * Decides a change from the entity's record. It may run more than once, and at most one of its
 * results is saved, so give it no other effect. Two runs of one call never overlap.
 *
 * @param signal aborted when this run's result is no longer wanted, such as when the lock is lost
 */
export type UpdateFunction<Parts extends object = AnyParts> = (
  record: EntityRecord<Parts>,
  signal: AbortSignal,
) => Change<Parts> | PromiseLike<Change<Parts>>;

export interface UpdateResult {
  /** The update's token or, if it wrote nothing, the version that the function saw. */
  readonly version: number;
  readonly changed: boolean;
}

/** What one run of the function came to. */
type Run =
  | { readonly kind: "writes"; readonly update: string }
  | { readonly kind: "threw"; readonly thrown: unknown }
  | { readonly kind: "lacks part"; readonly lacked: UnknownPartError }
  | { readonly kind: "writes nothing" | "void" };

/** @internal */
export async function update<Parts extends object>(
  router: Router,
  path: string,
  decide: UpdateFunction<Parts>,
  terms: LockTerms,
  call: Scope,
): Promise<UpdateResult> {
  const backoff = new Backoff();
  let lacked: UnknownPartError | undefined;
  do {
    const grant = await Grant.acquire<Parts>(router, path, terms, call).catch((error) => {
      if (!lacked && terms.waitFor.length > 0 && isRefusal(error, "LOCK_TIMEOUT")) {
        throw new RefusedError(
          "LOCK_TIMEOUT",
          `The lock was not granted in time. It also waited for ${terms.waitFor.join(" and ")} to apply the entity's updates.`,
          { cause: error },
        );
      }
      throw lacked && isRefusal(error, "LOCK_TIMEOUT") ? stillLacks(lacked) : error;
    });
    const run = await runUnder(grant, decide, call);
    if (run.kind === "writes") {
      try {
        return { version: await grant.commit(run.update, call), changed: true };
      } catch (error) {
        grant.release();
        // Only this says that no copy of the commit was or will be saved, and that a new one may be.
        if (!isRefusal(error, "FENCED")) {
          throw error;
        }
        lacked = undefined;
        continue;
      }
    }
    grant.release();
    if (run.kind === "writes nothing") {
      return { version: grant.record.version, changed: false };
    }
    if (run.kind === "threw") {
      throw run.thrown;
    }
    if (run.kind === "lacks part") {
      lacked = run.lacked;
    }
    await call.sleep(backoff.nextMs());
  } while (!call.isOver());

  throw call.refusal(
    lacked
      ? stillLacks(lacked)
      : new RefusedError("LOCK_TIMEOUT", "The function did not finish under a grant in time."),
  );
}

/** Waits for the function even if the grant is lost, so that the next run cannot overlap it. */
async function runUnder<Parts extends object>(
  grant: Grant<Parts>,
  decide: UpdateFunction<Parts>,
  call: Scope,
): Promise<Run> {
  const waiting = call.child();
  const held = waiting.child();
  void grant.keepRenewing(held);
  try {
    if (held.isOver()) {
      return { kind: "void" };
    }
    const run = await Promise.race([
      runOnce(grant.record, decide, held.newSignal()),
      new Promise<undefined>((resolve) => waiting.onEnd(() => resolve(undefined))),
    ]);
    // Once its signal is aborted, what a function gives may be a reply to that, and not to the record.
    return run === undefined || held.isOver() ? { kind: "void" } : run;
  } finally {
    waiting.end();
  }
}

async function runOnce<Parts extends object>(
  record: EntityRecord<Parts>,
  decide: UpdateFunction<Parts>,
  signal: AbortSignal,
): Promise<Run> {
  const isUnknown = (database: string) =>
    record.unknownParts.includes(database) && !record.hiddenParts.includes(database);
  try {
    const change: unknown = await decide(record, signal);
    if (!isPlainObject(change)) {
      throw new TypeError("The function must return an object of parts, or {} to write nothing.");
    }
    const { $events: events = [], ...parts } = change;
    if (!Array.isArray(events) || !events.every(isPlainObject)) {
      throw new TypeError("$events must be an array of events.");
    }
    const databases = [
      ...Object.keys(parts).filter((database) => parts[database] !== undefined),
      ...events.map(({ database }) => String(database)),
    ];
    if (databases.some(isUnknown)) {
      throw new UnknownPartError(databases.filter(isUnknown));
    }
    return databases.length === 0
      ? { kind: "writes nothing" }
      : { kind: "writes", update: stringify(events.length > 0 ? { parts, events } : { parts }) };
  } catch (thrown) {
    return thrown instanceof UnknownPartError && !thrown.reason && thrown.databases.some(isUnknown)
      ? { kind: "lacks part", lacked: thrown }
      : { kind: "threw", thrown };
  }
}

function stillLacks(cause: UnknownPartError): RefusedError {
  return new RefusedError("BUSY", cause.message, { cause });
}
