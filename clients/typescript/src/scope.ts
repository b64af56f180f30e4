import { RefusedError } from "./errors.js";

const TIMED_OUT = new DOMException("The call's time is up.", "TimeoutError");
const FINISHED = new DOMException("The result is no longer needed.", "AbortError");

/**
 * The monotonic clock stands still while a machine is suspended, and the nodes forget a patch's key
 * after a day. So a call also ends once the wall clock is this far past its beginning.
 */
const LONGEST_CALL_MS = 3_600_000;

/** One listener for each signal, since Node warns of a leak at the eleventh. */
const callsBySignal = new WeakMap<AbortSignal, Set<Scope>>();

function callsOf(signal: AbortSignal): Set<Scope> {
  const calls = callsBySignal.get(signal) ?? new Set();
  if (!callsBySignal.has(signal)) {
    callsBySignal.set(signal, calls);
    signal.addEventListener("abort", () => calls.forEach((call) => call.end(signal.reason)));
  }
  return calls;
}

interface Limits {
  readonly timeoutMs: number;
  readonly deadlineMs: number;
  readonly wallDeadlineMs: number;
  readonly signal: AbortSignal | undefined;
}

/** The lifetime of a call, or of a piece of one. When it ends, so does all that was begun in it. */
export class Scope {
  readonly #listeners: (() => void)[] = [];
  readonly #children = new Set<Scope>();
  readonly #limits: Limits;
  readonly #siblings: Set<Scope> | undefined;
  #timer: NodeJS.Timeout | undefined;
  #ending: { readonly reason: unknown } | undefined;

  private constructor(limits: Limits, siblings: Set<Scope> | undefined) {
    this.#limits = limits;
    this.#siblings = siblings?.add(this);
  }

  static begin(timeoutMs: number, signal?: AbortSignal): Scope {
    const deadlineMs = performance.now() + timeoutMs;
    const wallDeadlineMs = Date.now() + LONGEST_CALL_MS;
    const limits = { timeoutMs, deadlineMs, wallDeadlineMs, signal };
    const call = new Scope(limits, signal && callsOf(signal));
    call.#timer = setTimeout(() => call.end(TIMED_OUT), timeoutMs);
    if (signal?.aborted) {
      call.end(signal.reason);
    }
    return call;
  }

  child(): Scope {
    const child = new Scope(this.#limits, this.#children);
    if (this.#ending) {
      child.end(this.#ending.reason);
    }
    return child;
  }

  get hasEnded(): boolean {
    return this.#ending !== undefined;
  }

  /** A signal costs far more than a scope, so one is made only for those who need it. */
  newSignal(): AbortSignal {
    const controller = new AbortController();
    this.onEnd(() => controller.abort(this.#ending?.reason));
    return controller.signal;
  }

  get timeoutMs(): number {
    return this.#limits.timeoutMs;
  }

  remainingMs(): number {
    return Math.max(0, Math.ceil(this.#limits.deadlineMs - performance.now()));
  }

  /** Looks at the clocks, since the timer is late after a freeze or a function that blocks. */
  isOver(): boolean {
    if (this.remainingMs() === 0 || Date.now() > this.#limits.wallDeadlineMs) {
      this.end(TIMED_OUT);
    }
    return this.hasEnded;
  }

  end(reason: unknown = FINISHED): void {
    clearTimeout(this.#timer);
    this.#siblings?.delete(this);
    this.#ending ??= { reason };
    this.#listeners.splice(0).forEach((listener) => listener());
    this.#children.forEach((child) => child.end(reason));
  }

  /** Calls the listener when this ends, or at once if it has. */
  onEnd(listener: () => void): void {
    if (this.hasEnded) {
      listener();
    } else {
      this.#listeners.push(listener);
    }
  }

  /** Returns early if this ends. */
  async sleep(millis: number): Promise<void> {
    const pause = this.child();
    pause.#timer = setTimeout(() => pause.end(), millis);
    await new Promise<void>((resolve) => pause.onEnd(resolve));
  }

  /** The application's reason for aborting the call, if it did. */
  abortion(): ErrorOptions | undefined {
    const { signal } = this.#limits;
    return signal?.aborted ? { cause: signal.reason } : undefined;
  }

  /** What to tell a caller who has no write in doubt, now that the call is over. */
  refusal(ifTimedOut: RefusedError): RefusedError {
    const abortion = this.abortion();
    return abortion ? new RefusedError("ABORTED", "Its signal ended it.", abortion) : ifTimedOut;
  }
}

/** Pauses that grow, with jitter, so that clients which failed together do not retry together. */
export class Backoff {
  #ceilingMs = 20;

  nextMs(): number {
    const pauseMs = (this.#ceilingMs * (1 + Math.random())) / 2;
    this.#ceilingMs = Math.min(2 * this.#ceilingMs, 400);
    return pauseMs;
  }
}
