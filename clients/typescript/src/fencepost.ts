import { asTimedOut, awaitRequest, type Deliveries } from "./delivery.js";
import { isRefusal, RefusedError, UnknownOutcomeError } from "./errors.js";
import {
  MAX_TIMEOUT_MS,
  naming,
  wholeNumber,
  type CallOptions,
  type ClientOptions,
  type PatchOptions,
  type ReadOptions,
  type UpdateOptions,
} from "./options.js";
import { patchRequest, sendPatch, type Patch, type PatchResult } from "./patch.js";
import { EntityRecord, recordIn, type AnyParts } from "./record.js";
import { Router } from "./router.js";
import { Scope } from "./scope.js";
import { update, type UpdateFunction, type UpdateResult } from "./update.js";

/** The refusals that can come without a look at a patch's receipt. */
const WITHOUT_RECEIPT = ["BUSY", "NO_QUORUM", "FORBIDDEN", "ABORTED"];

/**
 * A client of one cluster. Keep one for each process. It holds nothing that must be closed.
 *
 * A call that fails with a {@link RefusedError} wrote nothing, and never will. One that fails with
 * an `UnknownOutcomeError` may be saved, now or later.
 *
 * @typeParam Parts the type of each database's part. It is taken on trust, and not checked
 *
 * @example
 * ```ts
 * const fencepost = Fencepost.connect<{ billing: { visits: number } }>("host-a:7400,host-b:7400");
 * await fencepost.update("patient/42", (record) => ({
 *   billing: { visits: (record.part("billing")?.visits ?? 0) + 1 },
 * }));
 * ```
 */
export class Fencepost<Parts extends object = AnyParts> {
  readonly #router: Router;
  readonly #timeoutMs: number;
  readonly #leaseMs: number;
  readonly #maxOpenCalls: number;
  #openCalls = 0;

  private constructor(origins: readonly string[], options: ClientOptions) {
    const { timeoutMs = 30_000, leaseMs = 2_000 } = options;
    const { silenceMs = 2_000, maxOpenCalls = 10_000 } = options;
    if (options.dispatcher && origins.some((origin) => !origin.startsWith("https:"))) {
      throw new TypeError("With a dispatcher, write each node's address as an https:// URL.");
    }
    const silence = wholeNumber("silenceMs", silenceMs, 4, MAX_TIMEOUT_MS);
    this.#router = new Router(origins, silence, options.dispatcher);
    this.#timeoutMs = checkedTimeout(timeoutMs);
    this.#leaseMs = checkedLease(leaseMs);
    this.#maxOpenCalls = wholeNumber("maxOpenCalls", maxOpenCalls, 1, Number.MAX_SAFE_INTEGER);
  }

  /**
   * Returns at once. The client uses only the nodes that it is given, so name at least three.
   *
   * @param nodes each as `host:port` or a URL without a path, in a list or with commas between
   */
  static connect<Parts extends object = AnyParts>(
    nodes: string | readonly string[],
    options: ClientOptions = {},
  ): Fencepost<Parts> {
    const addresses = typeof nodes === "string" ? nodes.split(",") : nodes;
    if (addresses.length === 0) {
      throw new TypeError("Name at least one node.");
    }
    return new Fencepost(addresses.map(originOf), options);
  }

  /**
   * Locks the entity, gives the function its latest record, renews the lease meanwhile, and
   * commits the change. Resolves once that is synced on a majority of nodes.
   *
   * Whatever you learn from it, a result or an exception, rests on a record that was the latest at
   * some moment during the call, however long this process froze or an answer was delayed.
   *
   * @throws what the function threw, and then nothing was written
   */
  async update(
    key: string,
    decide: UpdateFunction<Parts>,
    options: UpdateOptions = {},
  ): Promise<UpdateResult> {
    const path = pathOf(key);
    const leaseMs = checkedLease(options.leaseMs ?? this.#leaseMs);
    const terms = {
      leaseMs,
      waitFor: [...(options.lockAfterDelivery ?? [])],
      only: options.only?.slice(),
      headers: naming(options.actor),
    };
    return this.#call(options, (call) => update(this.#router, path, decide, terms, call));
  }

  /**
   * Has the leader carry out the operations, all or none, in one round trip. It is the fastest way
   * to update a busy entity.
   */
  async patch(
    key: string,
    patch: Patch<Parts>,
    options: PatchOptions = {},
  ): Promise<PatchResult<Parts>> {
    const request = patchRequest(pathOf(key), patch, this.#router.keys, options);
    try {
      return await this.#call(options, (call) => sendPatch(this.#router, request, call));
    } catch (error) {
      // A key makes one write of all the calls that carry it, in any process.
      if (options.idempotencyKey && WITHOUT_RECEIPT.some((code) => isRefusal(error, code))) {
        throw new UnknownOutcomeError(
          "This call wrote nothing, but an earlier one with its key may have. Repeat it with the same key.",
          { cause: error },
        );
      }
      throw error;
    }
  }

  /**
   * The latest acknowledged record. It waits for no lock. An entity that was never written has
   * version 0 and no parts.
   */
  async get(key: string, options: ReadOptions = {}): Promise<EntityRecord<Parts>> {
    const only = options.only?.slice();
    const query = `allow_unknown_parts=true${only ? `&only=${only.map(encodeURIComponent).join()}` : ""}`;
    const copy = {
      method: "GET",
      path: `${pathOf(key)}?${query}`,
      headers: naming(options.actor),
    } as const;
    const request = { kind: "read", nextCopy: () => copy, read: recordIn<Parts> } as const;
    try {
      return await this.#call(options, (call) => this.#router.send(request, call));
    } catch (error) {
      if (isRefusal(error, "NOT_FOUND")) {
        return new EntityRecord(0, {}, [], only);
      }
      throw error;
    }
  }

  /**
   * Waits until those databases have applied a saved update, so that a query there sees it. It
   * resolves sooner if the update is parked, and says so if the timeout or the signal comes first.
   *
   * @param version of the update, as its result gave it
   */
  async awaitDelivery(
    key: string,
    version: number,
    databases: readonly string[],
    options: CallOptions = {},
  ): Promise<Deliveries> {
    const path = pathOf(key);
    wholeNumber("version", version, 0, Number.MAX_SAFE_INTEGER);
    const names = [...new Set(databases)];
    return this.#call(options, (call) =>
      this.#router.send(awaitRequest(path, version, names, call), call),
    ).catch((error) => asTimedOut(error, names));
  }

  async #call<T>(options: CallOptions, work: (call: Scope) => Promise<T>): Promise<T> {
    if (this.#openCalls >= this.#maxOpenCalls) {
      throw new RefusedError("BUSY", `This client has ${this.#openCalls} calls open. Await some.`);
    }
    const call = Scope.begin(checkedTimeout(options.timeoutMs ?? this.#timeoutMs), options.signal);
    this.#openCalls++;
    try {
      return await work(call);
    } finally {
      this.#openCalls--;
      call.end();
    }
  }
}

function checkedTimeout(timeoutMs: number): number {
  return wholeNumber("timeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS);
}

function checkedLease(leaseMs: number): number {
  return wholeNumber("leaseMs", leaseMs, 10, 60_000);
}

function originOf(address: string): string {
  const text = address.includes("://") ? address.trim() : `http://${address.trim()}`;
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (url === undefined || !/^https?:$/.test(url.protocol) || url.href !== `${url.origin}/`) {
    throw new TypeError("A node's address is host:port, or a URL with no path and no password.");
  }
  return url.origin;
}

/** `fetch` drops a segment of dots, and would then ask about another entity, such as "lock". */
function pathOf(key: string): string {
  const hasLoneSurrogate = /\p{Surrogate}/u;
  if (typeof key !== "string" || /^\.{0,2}$/.test(key) || hasLoneSurrogate.test(key)) {
    throw new RefusedError("INVALID", 'A key is Unicode text, and is not empty, "." or "..".');
  }
  return `/v1/entities/${encodeURIComponent(key)}`;
}
