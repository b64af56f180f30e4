import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import type { TestContext } from "node:test";
import { cluster } from "./cluster.js";

/** One request that has reached a proxy. */
export interface Exchange {
  readonly kind: string;
  /** How many requests of this kind came before it. */
  readonly index: number;
  readonly head: string;
  readonly body: string;
  /** Which node the proxy stands in front of. */
  readonly node: string;
  /** Passes it on, and gives the answer's bytes. The node sees it if the client hangs up. */
  forward(node?: string): Promise<Buffer>;
  /** Passes it on with its last byte changed, which a node refuses as `INVALID`. */
  forwardDamaged(): Promise<Buffer>;
  /** Passes it on even if the client has gone. */
  deliverLate(): Promise<Buffer>;
}

/** Gives the bytes to send back, or nothing to hang up. To lose an answer in silence, never returns. */
export type Rule = (exchange: Exchange) => Promise<Buffer | void>;

export const BAD_GATEWAY = Buffer.from("HTTP/1.1 502 Bad Gateway\r\ncontent-length: 2\r\n\r\n{}");

export const isSuccess = (answer: Buffer) => answer.toString().startsWith("HTTP/1.1 200");

export const hasCode = (answer: Buffer, code: string) => answer.includes(`"code":"${code}"`);

/** A TCP proxy in front of each node, all under one rule. */
export class Proxies {
  readonly urls: string[] = [];
  readonly exchanges: Exchange[] = [];
  /** How often a node has said `FENCED`. An election can cause that in any test. */
  fenced = 0;
  readonly #counts = new Map<string, number>();
  readonly #sockets = new Set<Socket>();

  private constructor(private readonly rule: Rule) {}

  static async start(test: TestContext, rule: Rule, nodes: string[] = cluster.urls) {
    const proxies = new Proxies(rule);
    for (const node of nodes) {
      const server = createServer((client) => proxies.#serve(client, node));
      await once(server.listen(0, "127.0.0.1"), "listening");
      proxies.urls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
      test.after(() => void server.close());
    }
    test.after(() => proxies.#sockets.forEach((socket) => socket.destroy()));
    return proxies;
  }

  count(kind: string): number {
    return this.#counts.get(kind) ?? 0;
  }

  #serve(client: Socket, node: string): void {
    this.#own(client);
    onMessages(client, async (request) => {
      const [head = "", body = ""] = request.toString().split("\r\n\r\n");
      const kind = kindOf(head);
      const exchange: Exchange = {
        ...{ kind, head, body, node, index: this.count(kind) },
        forward: (to = node) => this.#ask(to, request, client),
        forwardDamaged: () =>
          this.#ask(node, Buffer.from(request).fill("?", request.length - 1), client),
        deliverLate: () => this.#ask(node, request),
      };
      this.#counts.set(kind, exchange.index + 1);
      this.exchanges.push(exchange);
      const answer = await this.rule(exchange).catch(() => undefined);
      if (answer) {
        client.write(answer);
      } else {
        client.destroy();
      }
    });
  }

  #ask(node: string, request: Buffer, client?: Socket): Promise<Buffer> {
    return new Promise((resolve, reject) => {
      const upstream = this.#own(connect(Number(new URL(node).port), "127.0.0.1"));
      const hangUp = () => upstream.destroy();
      client?.on("close", hangUp);
      upstream.on("close", () => {
        client?.off("close", hangUp);
        reject(new Error("The node hung up."));
      });
      onMessages(upstream, (answer) => {
        this.fenced += Number(hasCode(answer, "FENCED"));
        resolve(answer);
        hangUp();
      });
      upstream.write(request);
    });
  }

  #own(socket: Socket): Socket {
    this.#sockets.add(socket);
    return socket
      .setNoDelay()
      .on("error", () => {})
      .on("close", () => this.#sockets.delete(socket));
  }
}

function kindOf(head: string): string {
  const [method, path = ""] = head.split(" ");
  if (method === "GET") {
    return path === "/readyz" ? "ping" : "read";
  }
  return method === "PATCH" ? "patch" : path.slice(path.lastIndexOf("/") + 1);
}

/** Both sides state the length of every body. */
function onMessages(socket: Socket, listener: (message: Buffer) => unknown): void {
  let unread = Buffer.alloc(0);
  socket.on("data", (bytes: Buffer) => {
    unread = Buffer.concat([unread, bytes]);
    const bodyAt = unread.indexOf("\r\n\r\n") + 4;
    const length = /content-length: (\d+)/i.exec(unread.toString("latin1", 0, bodyAt))?.[1];
    const end = bodyAt + Number(length ?? 0);
    if (bodyAt > 3 && unread.length >= end) {
      listener(unread.subarray(0, end));
      unread = unread.subarray(end);
    }
  });
}
