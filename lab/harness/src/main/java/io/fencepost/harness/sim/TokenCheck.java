package io.fencepost.harness.sim;

import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** No token is given out twice, whether to a grant or to a patch. */
final class TokenCheck {
  private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();
  private final Map<Long, Granted> grants = new HashMap<>();

  TokenCheck copy() {
    TokenCheck copy = new TokenCheck();
    copy.lastByFirst.putAll(lastByFirst);
    return copy;
  }

  void granted(Granted grant) {
    use(grant.getToken(), grant.getTokens());
    grants.put(grant.getToken(), grant);
  }

  void use(long first, int count) {
    long last = first + count - 1;
    Map.Entry<Long, Long> before = lastByFirst.floorEntry(last);
    Rule.TOKENS.require(
        before == null || before.getValue() < first, "token %d was given out twice", first);
    Rule.TOKENS.require(
        first > 0 && count > 0 && last < Limits.TOKEN_LIMIT, "token %d is out of range", first);
    lastByFirst.put(first, last);
  }

  Granted grantOf(long token) {
    Granted grant = grants.get(token);
    if (grant == null) {
      throw Rule.TOKENS.broken("token %d is saved, but was never granted", token);
    }
    return grant;
  }
}
