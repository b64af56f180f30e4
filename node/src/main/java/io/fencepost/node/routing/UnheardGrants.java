package io.fencepost.node.routing;

import com.google.common.cache.CacheBuilder;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.Map;

/**
 * Frees a grant that was on its way when the node that had passed the lock on gave up its call.
 * That node then names the call by its random id, before or after the grant. Any thread may call.
 */
final class UnheardGrants {
  /** The two cross within a round trip. A grant that is forgotten lasts for its lease. */
  private static final int REMEMBERED_CALLS = 4_096;

  private static final Runnable GIVEN_UP = UnheardGrants::releaseNothing;

  private final Map<Long, Runnable> releases =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED_CALLS).<Long, Runnable>build().asMap();

  static Request releaseOf(String entity, Response grant) {
    Request.Builder release = Request.newBuilder().setId(grant.getId()).setEntity(entity);
    release.getReleaseBuilder().setToken(grant.getGranted().getToken());
    return release.build();
  }

  void granted(long call, Runnable release) {
    if (GIVEN_UP.equals(releases.put(call, release))) {
      release.run();
    }
  }

  void givenUp(long call) {
    Runnable release = releases.put(call, GIVEN_UP);
    if (release != null) {
      release.run();
    }
  }

  private static void releaseNothing() {}
}
