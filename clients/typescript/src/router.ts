import { RetryBudget } from "./budget.js";
import { RefusedError, UnknownOutcomeError } from "./errors.js";
import { MadeUpKeys } from "./keys.js";
import { Link, type Fate, type HttpRequest } from "./link.js";
import { Backoff, type Scope } from "./scope.js";
import { TurnTimes } from "./turn-times.js";

/** A node waits 3 s for an election, so a copy gets longer than that before another is sent. */
const PATIENCE_IN_SILENCES = 2.5;

/** So that a node's death, or an election, never makes a call wait for the budget. */
const COPIES_OUTSIDE_BUDGET = 3;

/** The only refusals that speak for every copy of a write, and not just for the one answered. */
const SETTLING = new Set(["FENCED", "LOCK_TIMEOUT", "PRECONDITION_FAILED", "BACKLOG_FULL"]);

const OVERDUE: Fate = { kind: "lost", trouble: "no answer" };

/** No call lasts longer, and a timer that overflows would fire at once. */
const MOST_PATIENCE_MS = 3_600_000;

/** The copies of one request whose fate is open. */
type Out = Map<Promise<Fate>, Link>;

export interface Request<T> {
  /** A `bare patch` has no identity, so a second copy would be a second patch. */
  readonly kind: "read" | "await" | "lock" | "renew" | "commit" | "patch" | "bare patch";
  /** For a write, always the same. */
  nextCopy(): HttpRequest;
  /** Gets the body of every answer. */
  hear?(body: Record<string, unknown>): void;
  /** Reads the body of a 200. Gives nothing if that is not what a node would say. */
  read(body: Record<string, unknown>): T | undefined;
}

/** Keeps to one node for as long as that serves, since any node answers for any entity. */
export class Router {
  readonly #links: readonly Link[];
  readonly #budget = new RetryBudget();
  #turn: number;
  readonly patienceMs: number;
  readonly keys = new MadeUpKeys();
  readonly clientName = crypto.randomUUID();
  readonly turnTimes = new TurnTimes();

  constructor(origins: readonly string[], silenceMs: number, dispatcher?: object) {
    this.#links = origins.map((origin) => new Link(origin, silenceMs, dispatcher));
    this.#turn = Math.floor(Math.random() * origins.length);
    this.patienceMs = PATIENCE_IN_SILENCES * silenceMs;
  }

  /**
   * Sends copies until one has an answer that is final, or the scope ends. This is the only place
   * that decides between refused and unknown.
   *
   * A write is *in doubt* from the moment that one of its copies has a fate that the client will
   * never hear of. From then on only success or a settling refusal ends it.
   */
  async send<T>(request: Request<T>, call: Scope): Promise<T> {
    const scope = call.child();
    try {
      return await this.#send(request, scope);
    } finally {
      scope.end();
    }
  }

  async #send<T>(request: Request<T>, scope: Scope): Promise<T> {
    const out: Out = new Map();
    const isWrite = ["commit", "patch", "bare patch"].includes(request.kind);
    const backoff = new Backoff();
    const troubles = new Map<string, string>();
    let inDoubt = false;
    let copies = 0;
    let lostCopies = 0;
    let busy: RefusedError | undefined;
    let waitedForLock = false;

    while (!scope.isOver() && !(inDoubt && request.kind === "bare patch")) {
      // A slow link looks like a dead one, so each round of the nodes gets twice the time.
      const silences = 2 ** Math.floor(lostCopies / this.#links.length);
      const newest = this.#link();
      out.set(newest.send(request.nextCopy(), scope, silences), newest);
      const mayWait = ["lock", "await", "bare patch"].includes(request.kind);
      const patienceMs = mayWait ? undefined : this.patienceMs * silences;
      const [link, fate] = (await firstFate(out, patienceMs)) ?? [newest, OVERDUE];

      if (fate.kind === "answered") {
        request.hear?.(fate.body);
      }
      const result = fate.kind === "answered" && fate.status === 200 && request.read(fate.body);
      if (result !== false && result !== undefined) {
        this.#budget.served();
        return result;
      }
      const refusal = refusalIn(fate);
      if (refusal && isFinal(refusal.code, inDoubt)) {
        throw refusal;
      }
      if (!refusal && fate.kind !== "unsent") {
        inDoubt ||= isWrite;
        lostCopies++;
      }
      troubles.set(link.origin, refusal?.message ?? troubleIn(fate));
      if (fate.kind === "lost" && scope.isOver()) {
        // The call cut this copy short, which alone says nothing against the node.
        waitedForLock = request.kind === "lock" && !link.servesNobody();
        if (link.servesNobody()) {
          this.#leave(link);
        }
        break;
      }
      busy = refusal?.code === "BUSY" ? refusal : undefined;
      this.#leave(link);
      await scope.sleep(backoff.nextMs() + demandedPauseMs(request, fate));
      // A lease runs, a write must be settled, or a copy may yet be answered.
      const isBegun = ["commit", "renew"].includes(request.kind) || inDoubt || out.size > 0;
      if (++copies >= COPIES_OUTSIDE_BUDGET && !isBegun) {
        await this.#budget.wait(scope);
      }
    }

    const heard = [...troubles].map(([origin, trouble]) => `\n  ${origin}: ${trouble}`).join("");
    if (inDoubt) {
      throw new UnknownOutcomeError(`No leader said which.${heard}`, scope.abortion());
    }
    throw scope.refusal(
      busy ??
        (waitedForLock
          ? new RefusedError("LOCK_TIMEOUT", "The lock was not granted in time. Try again.")
          : new RefusedError("NO_QUORUM", `No leader answered. See \`fencepost status\`.${heard}`)),
    );
  }

  /** Sends one copy, whatever becomes of it. */
  async tell(request: HttpRequest, scope: Scope): Promise<void> {
    await this.#link().send(request, scope, 1);
  }

  #link(): Link {
    return this.#links[this.#turn % this.#links.length] as Link;
  }

  /** Many calls may fail on one node at once, and must not each move the client on. */
  #leave(link: Link): void {
    if (this.#link() === link) {
      this.#turn++;
    }
  }
}

/** A copy that is only overdue stays out, since it may have a place in line for a lock. */
async function firstFate(out: Out, patienceMs?: number): Promise<[Link, Fate] | undefined> {
  let timer: NodeJS.Timeout | undefined;
  const overdue = new Promise<void>((resolve) => {
    if (patienceMs !== undefined) {
      timer = setTimeout(resolve, Math.min(patienceMs, MOST_PATIENCE_MS));
    }
  });
  const fates = [...out].map(async ([copy, link]) => ({ copy, link, fate: await copy }));
  const first = await Promise.race([...fates, overdue]);
  clearTimeout(timer);
  if (!first) {
    return undefined;
  }
  out.delete(first.copy);
  return [first.link, first.fate];
}

/** Only a node's own word counts. A proxy's 502 says nothing of what the node did. */
function refusalIn(fate: Fate): RefusedError | undefined {
  if (fate.kind !== "answered") {
    return undefined;
  }
  const { outcome, code, detail } = fate.body;
  return outcome === "refused" && typeof code === "string"
    ? new RefusedError(code, String(detail))
    : undefined;
}

function isFinal(code: string, inDoubt: boolean): boolean {
  return inDoubt ? SETTLING.has(code) : code !== "BUSY" && code !== "NO_QUORUM";
}

function troubleIn(fate: Fate): string {
  if (fate.kind !== "answered") {
    return fate.trouble;
  }
  const { code, detail } = fate.body;
  return code === "OUTCOME_UNKNOWN" ? `${code}: ${detail}` : `an unexpected ${fate.status}`;
}

/** Work under a grant does not wait for `Retry-After`: its lease runs, and others wait for it. */
function demandedPauseMs({ kind }: Request<unknown>, fate: Fate): number {
  return fate.kind === "answered" && kind !== "commit" && kind !== "renew"
    ? Math.min(fate.retryAfterMs, 60_000) * (1 + Math.random() / 2)
    : 0;
}
