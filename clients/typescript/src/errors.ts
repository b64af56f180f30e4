/** Why a call was refused. A newer node may give a code that is not listed here. */
export type RefusalCode =
  | "INVALID"
  | "UNKNOWN_DATABASE"
  | "FORBIDDEN"
  | "TOO_LARGE"
  | "PRECONDITION_FAILED"
  | "REQUEST_REUSED"
  | "BACKLOG_FULL"
  | "LOCK_TIMEOUT"
  | "BUSY"
  | "NO_QUORUM"
  | "ABORTED"
  | (string & {});

/** A call that did not succeed. It is a {@link RefusedError} or an {@link UnknownOutcomeError}. */
export abstract class FencepostError extends Error {
  abstract readonly outcome: "refused" | "unknown";
}

/** This call wrote nothing, and never will. */
export class RefusedError extends FencepostError {
  override readonly name = "RefusedError";
  readonly outcome = "refused";

  constructor(
    readonly code: RefusalCode,
    detail: string,
    options?: ErrorOptions,
  ) {
    super(`${code}: ${detail}`, options);
  }
}

/**
 * The write may be saved, now or later. Repeat a patch, if you gave it an idempotency key. After an
 * update, update again, and let the function look at the record first. A record shows no event, so
 * that works for events only if their update also notes them in a part. Nothing settles a patch
 * without your own key: it may still arrive after any read or update.
 */
export class UnknownOutcomeError extends FencepostError {
  override readonly name = "UnknownOutcomeError";
  readonly outcome = "unknown";

  constructor(detail: string, options?: ErrorOptions) {
    super(`The write may or may not be saved. ${detail}`, options);
  }
}

/**
 * The part may or may not exist. Unless a lasting `reason` is given, its database is importing and
 * cannot be asked just now.
 */
export class UnknownPartError extends Error {
  override readonly name = "UnknownPartError";

  constructor(
    readonly databases: readonly string[],
    readonly reason?: string,
  ) {
    super(
      reason ??
        `The part for ${databases.join(", ")} is unknown until its row is imported. Try again later.`,
    );
  }
}

export function isRefusal(error: unknown, code: RefusalCode): error is RefusedError {
  return error instanceof RefusedError && error.code === code;
}
