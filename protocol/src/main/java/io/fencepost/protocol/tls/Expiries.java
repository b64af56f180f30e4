package io.fencepost.protocol.tls;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** When a party's certificates and those of its callers end. Any thread may call it. */
public final class Expiries {
  private final Instant own;
  private final Map<Object, Bearer> callers = new ConcurrentHashMap<>();

  Expiries(X509Certificate[] chain, X509Certificate[] authorities) {
    X509Certificate top = chain[chain.length - 1];
    // While a CA is being renewed, the file holds it twice.
    Optional<Instant> authority =
        Stream.of(authorities)
            .filter(it -> it.getSubjectX500Principal().equals(top.getIssuerX500Principal()))
            .map(Expiries::endOf)
            .max(Comparator.naturalOrder());
    own =
        Stream.concat(Stream.of(chain).map(Expiries::endOf), authority.stream())
            .min(Comparator.naturalOrder())
            .orElseThrow();
  }

  /** The end of its own certificate, or of one that vouches for it, if that comes sooner. */
  public Instant own() {
    return own;
  }

  /** Of the callers that are connected, the one whose certificate ends first. */
  public Optional<Bearer> firstCaller() {
    return callers.values().stream().min(Comparator.comparing(Bearer::until));
  }

  public void opened(Object connection, Bearer caller) {
    callers.put(connection, caller);
  }

  public void closed(Object connection) {
    callers.remove(connection);
  }

  static Instant endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
