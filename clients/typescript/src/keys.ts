/**
 * The keys that a call makes up for its own retries. Dated by the log's time, a key is kept for
 * minutes and not for days. A wrong date is never unsafe.
 */
export class MadeUpKeys {
  #aheadMs: number | undefined;
  readonly #shared: MadeUpKeys | undefined;

  /** Shards differ in their time, so each call has its own, which starts from the shared one. */
  constructor(shared?: MadeUpKeys) {
    this.#shared = shared;
    this.#aheadMs = shared && shared.#aheadMs;
  }

  /** It has no date until a node has told the time. */
  next(): string {
    const born = this.#aheadMs === undefined ? "" : Math.trunc(performance.now() + this.#aheadMs);
    return `write-id:${born}:${crypto.randomUUID().replaceAll("-", "")}`;
  }

  /** Takes any answer. */
  hear(answer: Record<string, unknown>): void {
    const { log_time_ms: logTimeMs } = answer;
    if (typeof logTimeMs === "number") {
      this.#aheadMs = logTimeMs - performance.now();
      this.#shared?.hear(answer);
    }
  }
}
