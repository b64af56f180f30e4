package io.fencepost.raft;

/**
 * One shard's line in the digest that a node sends each peer about once a second. An idle shard
 * sends no messages, so this makes up for any that was lost or late.
 *
 * @param term in which the sender leads the receiver
 */
public record Lead(long term, Position committed) {
  /** The sender does not lead the receiver. A digest may leave such lines out. */
  public static final Lead NONE = new Lead(0, Position.NONE);
}
