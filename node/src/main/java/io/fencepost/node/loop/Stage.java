package io.fencepost.node.loop;

/**
 * The parts of a {@link Loop}'s turn, in their order. They follow the reading of sockets and mail,
 * and each gathers what the earlier ones have left for it, so one turn takes a request as far as it
 * can go.
 */
public enum Stage {
  /** Replicas learn what the disk has synced. */
  SYNCS,

  /** Leaders pass committed entries to their listeners, which only queue them on their lanes. */
  LEADERS_COMMITS,

  /** The lanes of shards that lead here replay, serve and propose. */
  LEADERS,

  /** Consensus stores and sends what is due. */
  TICKS,

  /** The log's writer is woken. */
  LOG,

  /** Each peer's socket is written. */
  PEERS,

  /** Each client's socket is written. */
  CLIENTS,

  /** The other replicas pass committed entries to their listeners, which parse them. */
  FOLLOWERS_COMMITS,

  /** The other lanes replay. Nobody waits for them, so they come last and get limited time. */
  FOLLOWERS
}
