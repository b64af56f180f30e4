package io.fencepost.peers.zookeeper;

import com.google.common.base.Strings;

/**
 * The paths of one run. A record's ephemeral sequential children are the queue for its lock.
 *
 * @param root new for each run, so that servers can be used again
 */
record Tree(String root) {
  private static final int SEQUENCE_DIGITS = 10;

  String records() {
    return root + "/record";
  }

  String record(int entity) {
    return records() + "/" + entity;
  }

  String outbox(int database) {
    return root + "/outbox" + database;
  }

  String outboxEntry(int database, int entity, long token) {
    return outbox(database) + "/" + entity + "-" + token;
  }

  /** A token is one more than the sequence number, since version 0 is that of no write. */
  String lock(int entity, long token) {
    return record(entity) + "/" + Strings.padStart(Long.toString(token - 1), SEQUENCE_DIGITS, '0');
  }

  static long token(String lock) {
    return Long.parseLong(lock.substring(lock.length() - SEQUENCE_DIGITS)) + 1;
  }
}
