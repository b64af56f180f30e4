/** No log ever reaches this date or this version, so such a copy only has its shard tell the time. */
export const ASKING_THE_TIME = {
  "idempotency-key": `write-id:${10 ** 15}:${"0".repeat(32)}`,
  "if-match": `"${Number.MAX_SAFE_INTEGER}"`,
};

/**
 * The keys that a call makes up for its own retries. Dated by the log's time, a key is kept for
 * minutes and not for days. A wrong date is never unsafe.
 */
export class MadeUpKeys {
  #aheadMs: number | undefined;
  #misdatings: number;
  readonly #shared: MadeUpKeys | undefined;

  /** Shards differ in their time, so each call has its own, which starts from the shared one. */
  constructor(shared?: MadeUpKeys) {
    this.#shared = shared;
    this.#aheadMs = shared && shared.#aheadMs;
    this.#misdatings = shared ? shared.#misdatings : 0;
  }

  /** One wrong date may come from an outage of all shards, and its refusal sets that right. */
  shardsDiffer(): boolean {
    return this.#misdatings > 1;
  }

  /** Keys that were on their way together count once. */
  misdated(): void {
    if (this.#shared) {
      this.#shared.#misdatings = Math.max(this.#shared.#misdatings, this.#misdatings + 1);
    }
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
