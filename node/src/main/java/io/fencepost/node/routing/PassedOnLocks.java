package io.fencepost.node.routing;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.grpc.Status;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The copies of locks that other nodes have passed on to this one. Ending such a call is not enough
 * to withdraw it: the link may be cut, or the grant on its way. So the sender also names the copy
 * by its random id, which may happen before, while or after it waits. Any thread may call.
 */
final class PassedOnLocks {
  /** A grant that is forgotten before it is withdrawn lasts for its lease. */
  private static final int REMEMBERED_COPIES = 4_096;

  private static final Runnable WITHDRAWN = PassedOnLocks::releaseNothing;

  private record Copy(String node, CompletableFuture<Response> answer) {
    void drop() {
      answer.completeExceptionally(Status.CANCELLED.asException());
    }
  }

  private final Map<Long, Copy> waiting = new ConcurrentHashMap<>();
  private final Map<Long, Runnable> releases =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED_COPIES).<Long, Runnable>build().asMap();
  private final Consumer<Request> leader;
  private volatile Set<String> reachable = Set.of();

  /**
   * @param leader gets the release of a grant that nobody will hear of
   */
  PassedOnLocks(Consumer<Request> leader) {
    this.leader = leader;
  }

  static Request releaseOf(String entity, Response grant) {
    Request.Builder release = Request.newBuilder().setId(grant.getId()).setEntity(entity);
    release.getReleaseBuilder().setToken(grant.getGranted().getToken());
    return release.build();
  }

  /** The answer fails if the copy is withdrawn while it waits. */
  void track(Request lock, CompletableFuture<Response> answer) {
    long id = lock.getId();
    Copy copy = new Copy(lock.getPassedOnBy(), answer);
    waiting.put(id, copy);
    answer.whenComplete(
        (response, failure) -> {
          waiting.remove(id, copy);
          if (response != null && response.hasGranted()) {
            granted(id, releaseOf(lock.getEntity(), response));
          }
        });
  }

  void withdraw(long id) {
    Runnable release = releases.put(id, WITHDRAWN);
    if (release != null) {
      release.run();
    }
    Copy copy = waiting.get(id);
    if (copy != null) {
      copy.drop();
    }
  }

  /**
   * These nodes answer now. The copies of one that has just fallen silent stop waiting, or each
   * would be granted for a whole lease. If it lives, it sends new ones.
   */
  void reach(Set<String> nodes) {
    Set<String> silent = Sets.difference(reachable, nodes);
    reachable = nodes;
    if (!silent.isEmpty()) {
      waiting.values().stream().filter(copy -> silent.contains(copy.node())).forEach(Copy::drop);
    }
  }

  private void granted(long id, Request release) {
    if (WITHDRAWN.equals(releases.put(id, () -> leader.accept(release)))) {
      leader.accept(release);
    }
  }

  private static void releaseNothing() {}
}
