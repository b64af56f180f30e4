import { isRefusal } from "./errors.js";
import type { HttpRequest } from "./link.js";
import { recordIn, type EntityRecord } from "./record.js";
import type { Router } from "./router.js";
import { Scope } from "./scope.js";

const RENEWALS_PER_LEASE = 3;

export interface LockTerms {
  readonly leaseMs: number;
  readonly waitFor: readonly string[];
  readonly only: readonly string[] | undefined;
  readonly headers: Record<string, string>;
}

/**
 * A call that is short of time goes to the back. Otherwise a long line would serve only calls that
 * are about to time out.
 */
async function waitInLine<T>(
  ask: (waitMs: () => number) => Promise<T>,
  neededMs: number,
  scope: Scope,
): Promise<T> {
  const turnMs = Math.min(neededMs, Math.floor(scope.timeoutMs / 4));
  try {
    return await ask(() => {
      const leftMs = scope.remainingMs();
      return leftMs > turnMs ? leftMs - turnMs : leftMs;
    });
  } catch (refusal) {
    if (!isRefusal(refusal, "LOCK_TIMEOUT") || scope.isOver() || scope.remainingMs() > 2 * turnMs) {
      throw refusal;
    }
    return ask(() => scope.remainingMs()).catch(() => {
      throw scope.refusal(refusal);
    });
  }
}

/** One turn of an entity's lock, from its arrival to its commit or release. */
export class Grant<Parts extends object> {
  readonly #beganMs = performance.now();

  private constructor(
    private readonly router: Router,
    private readonly path: string,
    private readonly headers: Record<string, string>,
    private readonly token: number,
    private readonly leaseMs: number,
    readonly record: EntityRecord<Parts>,
  ) {}

  /**
   * Waits for the lock. No other call shares the request, so the record was the latest at some
   * moment during this one, however old the answer is when it is read.
   */
  static async acquire<Parts extends object>(
    router: Router,
    path: string,
    { leaseMs, waitFor, only, headers }: LockTerms,
    call: Scope,
  ): Promise<Grant<Parts>> {
    const scope = call.child();
    const ask = (waitMs: () => number) =>
      router.send(
        {
          kind: "lock",
          nextCopy: () => ({
            headers: { ...headers, "fencepost-client": router.clientName },
            ...post(path, "lock", {
              lease_ms: leaseMs,
              wait_ms: waitMs(),
              allow_unknown_parts: true,
              only,
              ...(waitFor.length > 0 && { wait_for: waitFor }),
            }),
          }),
          read(body) {
            const { token, lease_ms: granted } = body;
            const record = recordIn<Parts>(body);
            return record && typeof token === "number" && typeof granted === "number"
              ? new Grant(router, path, headers, token, granted, record)
              : undefined;
          },
        },
        scope,
      );
    const inLine = waitInLine(ask, Math.min(router.turnTimes.neededMs(), leaseMs), scope);
    // To give that request up would lose its place in line. But its connection may have died in
    // silence, and a lock that is free shows it.
    const ifFree = async () => {
      for (let pauseMs = router.patienceMs; !scope.isOver(); pauseMs *= 2) {
        await scope.sleep(pauseMs);
        const grant = scope.isOver() ? undefined : await ask(() => 0).catch(() => undefined);
        if (grant) {
          return grant;
        }
      }
      return inLine;
    };
    try {
      return await Promise.race([inLine, ifFree()]);
    } finally {
      scope.end();
    }
  }

  /** Renews the lease until the scope ends, and ends the scope if the grant is lost. */
  async keepRenewing(scope: Scope): Promise<void> {
    const renewal = post(this.path, "renew", { token: this.token });
    let sentMs = performance.now();
    try {
      for (;;) {
        await scope.sleep(
          Math.max(0, sentMs + this.leaseMs / RENEWALS_PER_LEASE - performance.now()),
        );
        if (scope.isOver()) {
          return;
        }
        sentMs = performance.now();
        await this.router.send({ kind: "renew", nextCopy: () => renewal, read: () => true }, scope);
      }
    } catch (lost) {
      scope.end(lost);
    }
  }

  /**
   * @param update a JSON object as text, so that every copy is the same whatever the application
   * does later
   */
  async commit(update: string, call: Scope): Promise<number> {
    const body = `{"token":${this.token},${update.slice(1)}`;
    const saved = await this.router.send(
      {
        kind: "commit",
        nextCopy: () => ({
          method: "POST",
          path: `${this.path}/commit`,
          headers: this.headers,
          body,
        }),
        read: ({ version }) => (version === this.token ? this.token : undefined),
      },
      call,
    );
    this.router.turnTimes.add(this.#beganMs);
    return saved;
  }

  /**
   * Sent once, and not waited for: if it is lost, the lease ends the grant. It is safe even with a
   * commit in doubt, since the leader ignores it once it has accepted that.
   */
  release(): void {
    this.router.turnTimes.add(this.#beganMs);
    const scope = Scope.begin(this.leaseMs);
    const release = post(this.path, "release", { token: this.token });
    void this.router.tell(release, scope).finally(() => scope.end());
  }
}

function post(path: string, action: string, body: object): HttpRequest {
  return { method: "POST", path: `${path}/${action}`, body: JSON.stringify(body) };
}
