import { isPlainObject, parse } from "./json.js";
import type { Scope } from "./scope.js";

const LOOKS_PER_SILENCE = 4;

export interface HttpRequest {
  readonly method: "GET" | "POST" | "PATCH";
  readonly path: string;
  readonly headers?: Record<string, string>;
  readonly body?: string;
}

/** What became of one copy of a request. Only a `lost` or `answered` one can have done anything. */
export type Fate =
  | { readonly kind: "unsent" | "lost"; readonly trouble: string }
  | {
      readonly kind: "answered";
      readonly status: number;
      readonly retryAfterMs: number;
      readonly body: Record<string, unknown>;
    };

/** A node that is cut off from its peers answers it, but not with 200. */
const PING: HttpRequest = { method: "GET", path: "/readyz" };

interface Copy {
  readonly scope: Scope;
  looks: number;
  readonly mostSilentLooks: number;
}

/**
 * The way to one node. A frozen node neither answers nor hangs up, and a lock may rightly wait for
 * minutes, so pings tell the two apart. Time is counted in looks, and not by a clock, so that no
 * node is blamed for a pause of this process.
 */
export class Link {
  readonly #copies = new Set<Copy>();
  #watch: NodeJS.Timeout | undefined;
  #ping: AbortController | undefined;
  #silentLooks = 0;
  #unservedMs = 0;
  #countedUntilMs = 0;

  constructor(
    readonly origin: string,
    private readonly silenceMs: number,
    private readonly dispatcher?: object,
  ) {}

  /** Whether copies have together waited out a silence, though each may have been too short. */
  servesNobody(): boolean {
    return this.#unservedMs >= this.silenceMs;
  }

  /**
   * Never throws.
   *
   * @param silences for how many times `silenceMs` the node may answer nothing at all
   */
  async send(request: HttpRequest, call: Scope, silences: number): Promise<Fate> {
    const copy: Copy = {
      scope: call.child(),
      looks: 0,
      mostSilentLooks: silences * LOOKS_PER_SILENCE,
    };
    const sentMs = performance.now();
    this.#copies.add(copy);
    this.#watch ??= setInterval(() => this.#look(), this.silenceMs / LOOKS_PER_SILENCE);
    // To abort a request that is over would cost as much as to send it.
    let unanswered: AbortController | undefined = new AbortController();
    copy.scope.onEnd(() => unanswered?.abort());
    try {
      const fate = await this.#exchange(request, unanswered.signal);
      unanswered = undefined;
      return fate;
    } catch (error) {
      const lookMs = this.silenceMs / LOOKS_PER_SILENCE;
      this.#countUnserved(Math.min(performance.now() - sentMs, (copy.looks + 1) * lookMs));
      const cause = error instanceof Error && error.cause instanceof Error ? error.cause : error;
      const trouble = copy.scope.hasEnded ? "no answer" : describe(cause);
      return { kind: neverConnected(cause) ? "unsent" : "lost", trouble };
    } finally {
      copy.scope.end();
      this.#copies.delete(copy);
      if (this.#copies.size === 0) {
        this.#stopWatching();
      }
    }
  }

  async #exchange({ path, ...request }: HttpRequest, signal: AbortSignal): Promise<Fate> {
    const response = await fetch(this.origin + path, {
      ...request,
      headers: { "content-type": "application/json", ...request.headers },
      // If a redirect were followed, a failure to connect would not show that nothing was sent.
      redirect: "error",
      signal,
      ...(this.dispatcher && { dispatcher: this.dispatcher as never }),
    });
    const text = await textOf(response, signal);
    this.#silentLooks = 0;
    if (path !== PING.path || response.status === 200) {
      this.#unservedMs = 0;
      this.#countedUntilMs = performance.now();
    }
    const body = parseOrNull(text);
    if (!isPlainObject(body)) {
      return { kind: "lost", trouble: `status ${response.status}, but not from Fencepost` };
    }
    const retryAfterMs = 1000 * Number(response.headers.get("retry-after")) || 0;
    return { kind: "answered", status: response.status, retryAfterMs, body };
  }

  /** Copies that wait side by side count once. */
  #countUnserved(millis: number): void {
    const nowMs = performance.now();
    this.#unservedMs += Math.min(millis, nowMs - this.#countedUntilMs);
    this.#countedUntilMs = nowMs;
  }

  #look(): void {
    this.#silentLooks++;
    for (const copy of this.#copies) {
      copy.looks++;
      const silentLooks = Math.min(copy.looks, this.#silentLooks);
      if (silentLooks > copy.mostSilentLooks) {
        copy.scope.end();
      }
    }
    // The ping's own connection may be the one that is dead.
    if (this.#ping === undefined || this.#silentLooks % LOOKS_PER_SILENCE === 0) {
      void this.#sendPing();
    }
  }

  async #sendPing(): Promise<void> {
    this.#ping?.abort();
    const ping = (this.#ping = new AbortController());
    try {
      await this.#exchange(PING, ping.signal);
    } catch {
      // The silence goes on.
    } finally {
      if (this.#ping === ping) {
        this.#ping = undefined;
      }
    }
  }

  #stopWatching(): void {
    clearInterval(this.#watch);
    this.#watch = undefined;
    this.#ping?.abort();
    this.#silentLooks = 0;
  }
}

/**
 * Once the headers have come, a garbage collection can cut `fetch` off from its signal, and
 * `response.text()` would then wait for five minutes. So the body gets the signal anew.
 */
async function textOf(response: Response, signal: AbortSignal): Promise<string> {
  const reader = response.body?.getReader();
  const hangUp = () => void reader?.cancel().catch(() => {});
  if (signal.aborted) {
    hangUp();
  }
  signal.addEventListener("abort", hangUp);
  const pieces: Uint8Array[] = [];
  for (let read; (read = await reader?.read()) && !read.done;) {
    pieces.push(read.value);
  }
  signal.throwIfAborted();
  return Buffer.concat(pieces).toString();
}

/** The parser's own message would quote a patient's data. */
function parseOrNull(text: string): unknown {
  try {
    return parse(text);
  } catch {
    return null;
  }
}

function neverConnected(cause: unknown): boolean {
  if (cause instanceof AggregateError) {
    return cause.errors.every(neverConnected);
  }
  const { syscall, code } = Object(cause) as NodeJS.ErrnoException;
  return syscall === "connect" || syscall === "getaddrinfo" || code === "UND_ERR_CONNECT_TIMEOUT";
}

function describe(cause: unknown): string {
  const { message, code } = Object(cause) as NodeJS.ErrnoException;
  return message || code || "failed";
}
