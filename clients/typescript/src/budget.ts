import type { Scope } from "./scope.js";

const EARNED_BY_SUCCESS = 1.125;
const MEAN_TICK_MS = 500;
const MOST_SAVED = 8;
const MOST_DOUBLINGS = 16;

/** A call that waits keeps the process alive by its own timeout. */
function later(tick: () => void): void {
  setTimeout(tick, MEAN_TICK_MS * (0.5 + Math.random())).unref();
}

/**
 * Bounds a client's repeats by what the cluster serves, however many calls wait. A few of those
 * that were turned away ask again on behalf of all.
 *
 * Each success earns a little more than one repeat. A lock may earn nothing for seconds, so time
 * earns too, and ever faster until a call is turned away again. The newest go first, since the
 * oldest are about to time out.
 */
export class RetryBudget {
  #line: Scope[] = [];
  #allowance = MOST_SAVED;
  #quietTicks = 0;
  #isTicking = false;

  constructor(private readonly schedule = later) {}

  /** Returns when the repeat may be sent, or the call has ended. */
  async wait(call: Scope): Promise<void> {
    const turn = call.child();
    this.#line.push(turn);
    this.#quietTicks = 0;
    this.#earn(0);
    await new Promise<void>((resolve) => turn.onEnd(resolve));
  }

  served(): void {
    this.#earn(EARNED_BY_SUCCESS);
  }

  #tick(): void {
    this.#isTicking = false;
    this.#line = this.#line.filter((turn) => !turn.hasEnded);
    this.#earn(2 ** Math.min(this.#quietTicks++, MOST_DOUBLINGS));
  }

  #earn(repeats: number): void {
    this.#allowance += repeats;
    for (let turn; this.#allowance >= 1 && (turn = this.#line.pop());) {
      this.#allowance -= turn.hasEnded ? 0 : 1;
      turn.end();
    }
    this.#allowance = Math.min(this.#allowance, MOST_SAVED);
    if (this.#allowance < MOST_SAVED && !this.#isTicking) {
      this.#isTicking = true;
      this.schedule(() => this.#tick());
    }
  }
}
