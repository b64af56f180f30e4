package io.fencepost.node.status;

import static java.util.stream.Collectors.joining;

import java.util.Collection;

/** Names shards in a finding, which must stay readable in a cluster that has hundreds. */
final class ShardList {
  private static final int MOST_NAMED = 6;

  private ShardList() {}

  static String of(Collection<Integer> ids) {
    String end = ids.size() > MOST_NAMED ? " and " + (ids.size() - MOST_NAMED) + " more]" : "]";
    return ids.stream().limit(MOST_NAMED).map(String::valueOf).collect(joining(", ", "[", end));
  }
}
