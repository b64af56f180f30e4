/**
 * The keys that a call makes up for its own retries. Dated by the log's time, a key is kept for
 * minutes and not for days. A wrong date is never unsafe.
 */
export class MadeUpKeys {
  #aheadMs: number | undefined;

  /** It has no date until a node has told the time. */
  next(): string {
    const born = this.#aheadMs === undefined ? "" : Math.trunc(performance.now() + this.#aheadMs);
    return `write-id:${born}:${crypto.randomUUID().replaceAll("-", "")}`;
  }

  /** Takes any answer. */
  hear({ log_time_ms: logTimeMs }: Record<string, unknown>): void {
    if (typeof logTimeMs === "number") {
      this.#aheadMs = logTimeMs - performance.now();
    }
  }
}
