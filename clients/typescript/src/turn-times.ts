const MEMORY_MS = 10_000;
const MOST_WAY_MS = 100;

/** How long this client's turns have lately taken, from the grant's arrival to its end. */
export class TurnTimes {
  #longestMs = 0;
  #longestEndedMs = 0;

  add(beganMs: number): void {
    const endedMs = performance.now();
    if (endedMs - beganMs >= this.#longestMs || endedMs - this.#longestEndedMs > MEMORY_MS) {
      this.#longestMs = endedMs - beganMs;
      this.#longestEndedMs = endedMs;
    }
  }

  /** The longest, and up to as much again for the grant's way. It is 0 before the first turn. */
  neededMs(): number {
    return Math.ceil(this.#longestMs + Math.min(this.#longestMs, MOST_WAY_MS));
  }
}
