package io.fencepost.client;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's nodes, and one link to each. The charter is needed only for their addresses, so it
 * is fetched only on news of it, from one node, and never by polling.
 */
final class Members {
  /** All clients get the same news at once. This spreads their downloads and new connections. */
  static final long FETCH_WITHIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int NODES_ASKED_ON_SILENCE = 2;
  private static final long ASK_AROUND_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
  private static final DescribeRequest WITHOUT_CHARTER =
      DescribeRequest.newBuilder().setKnownVersion(Long.MAX_VALUE).build();

  private final Function<String, Link> newLink;
  private final Map<String, Link> linksByAddress = new LinkedHashMap<>();
  private final Map<String, Link> linksByName = new HashMap<>();
  private final Timers timers;
  private final Timers.Timer nextFetch;
  private long askedAroundNanos;
  private List<String> seeds = List.of();
  private @Nullable String clusterId;
  private long foundingId;
  private long lateFoundingId;
  private long version;
  private long newestHeardVersion;
  private @Nullable Link hasNewest;
  private int turn;

  Members(Function<String, Link> newLink, Timers timers, @Nullable String clusterId) {
    this.newLink = newLink;
    this.clusterId = clusterId;
    this.timers = timers;
    turn = timers.random().nextInt();
    askedAroundNanos = timers.nanos() - ASK_AROUND_EVERY_NANOS;
    nextFetch = timers.create(this::fetchNewest);
  }

  void connect(List<String> addresses) {
    seeds = addresses;
    seeds.forEach(this::linkAt);
  }

  /** The names that the application gave may by now lead to nodes that it never knew. */
  void fallBackOnSeeds() {
    if (linksByAddress.values().stream().noneMatch(Link::isUp)) {
      seeds.forEach(this::linkAt);
    }
  }

  void close() {
    linksByAddress.values().forEach(Link::close);
  }

  boolean areKnown() {
    return !linksByName.isEmpty();
  }

  @Nullable Link linkTo(String node) {
    return linksByName.get(node);
  }

  /** What a new stream asks first. */
  DescribeRequest greeting() {
    return areKnown() ? WITHOUT_CHARTER : DescribeRequest.getDefaultInstance();
  }

  /** What is wrong with each node that cannot be reached. */
  String troubles() {
    return linksByAddress.values().stream()
        .filter(link -> !link.isUp())
        .map(link -> " " + link.trouble() + ".")
        .collect(Collectors.joining());
  }

  /** Whether a node says that this client is denied, and none serves it. */
  boolean denyAccess() {
    return linksByAddress.values().stream().anyMatch(Link::isDenied)
        && linksByAddress.values().stream().noneMatch(Link::isUp);
  }

  /** Why a node with this map must not be used, or null if it may be. */
  @Nullable String objectionTo(ClusterMap map) {
    String id = map.hasCharter() ? map.getCharter().getClusterId() : map.getClusterId();
    if (id.isEmpty()) {
      return "its cluster is not founded yet; run `fencepost init`";
    }
    if (clusterId != null && !clusterId.equals(id)) {
      return "it belongs to cluster " + id + ", not to " + clusterId;
    }
    long founding = map.hasCharter() ? map.getCharter().getFoundingId() : map.getFoundingId();
    long late = map.hasCharter() ? map.getCharter().getLateFoundingId() : map.getLateFoundingId();
    if (areKnown() && (founding != foundingId || (lateFoundingId != 0 && late != lateFoundingId))) {
      return "it belongs to another cluster that is also called "
          + id
          + "; if that has replaced this one, connect anew";
    }
    return null;
  }

  /** Returns whether the charter was news. */
  boolean adopt(Charter charter) {
    if (areKnown() && charter.getVersion() <= version) {
      return false;
    }
    clusterId = charter.getClusterId();
    foundingId = charter.getFoundingId();
    lateFoundingId = charter.getLateFoundingId();
    version = charter.getVersion();
    linksByName.clear();
    for (Member member : charter.getMembersList()) {
      linksByName.put(member.getName(), linkAt(member.getAddress()));
    }
    return true;
  }

  /** Closes and returns the links that lead to no member. */
  List<Link> dropStrangers() {
    List<Link> strangers =
        linksByAddress.values().stream().filter(link -> !linksByName.containsValue(link)).toList();
    strangers.forEach(Link::close);
    linksByAddress.values().removeAll(strangers);
    return strangers;
  }

  boolean isMember(Link link) {
    return linksByName.containsValue(link);
  }

  void heardOfVersion(Link teller, long heardVersion) {
    if (heardVersion <= version) {
      return;
    }
    if (heardVersion >= newestHeardVersion || hasNewest == null || !hasNewest.isUp()) {
      newestHeardVersion = heardVersion;
      hasNewest = teller;
    }
    if (!isMember(teller)) {
      fetchFrom(teller);
    } else if (!nextFetch.isSet()) {
      nextFetch.setAfter(timers.random().nextLong(FETCH_WITHIN_NANOS));
    }
  }

  void fetchFrom(Link link) {
    link.describe(DescribeRequest.newBuilder().setKnownVersion(version).build());
  }

  /** Every node knows every leader, so a few are enough to ask, however many are silent. */
  void askAround(Link silent) {
    if (timers.nanos() - askedAroundNanos < ASK_AROUND_EVERY_NANOS) {
      return;
    }
    askedAroundNanos = timers.nanos();
    for (int asked = 0; asked < NODES_ASKED_ON_SILENCE; asked++) {
      Link other = next(link -> link.isUp() && !link.equals(silent));
      if (other != null) {
        other.describe(WITHOUT_CHARTER);
      }
    }
  }

  /** The suitable link whose turn it is. */
  @Nullable Link next(Predicate<Link> suitable) {
    List<Link> links = linksByAddress.values().stream().filter(suitable).toList();
    return links.isEmpty() ? null : links.get(Math.floorMod(turn++, links.size()));
  }

  /** Until it has come, since the node that had it may be gone. */
  private void fetchNewest() {
    if (version < newestHeardVersion) {
      Link source = hasNewest != null && hasNewest.isUp() ? hasNewest : next(Link::isUp);
      if (source != null) {
        fetchFrom(source);
      }
      nextFetch.setAfter(FETCH_WITHIN_NANOS);
    }
  }

  private Link linkAt(String address) {
    Link link = linksByAddress.get(address);
    if (link == null) {
      link = newLink.apply(address);
      linksByAddress.put(address, link);
      link.connect();
    }
    return link;
  }
}
