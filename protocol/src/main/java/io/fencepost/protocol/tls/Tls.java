package io.fencepost.protocol.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * One party's side of mutual TLS: a folder with {@code ca.pem}, {@code certificate.pem} and {@code
 * key.pem}, which is read once. Only that CA is trusted. See docs/security.md.
 */
public final class Tls {
  /** Names the folder of a caller that is told of no other. */
  public static final String VARIABLE = "FENCEPOST_TLS";

  private static final AtomicReference<Optional<Tls>> OF_PROCESS = new AtomicReference<>();

  private final Path folder;
  private final X509Certificate[] chain;
  private final Role role;
  private final KeyManager keys;
  private final RoleTrust trust;
  private final SSLContext context;
  private final Expiries expiries;

  private Tls(Path folder) throws IOException, GeneralSecurityException {
    this.folder = folder;
    chain = Pem.certificates(folder.resolve("certificate.pem"));
    role = Bearer.of(chain[0]).role();
    keys = keysOf(chain, folder.resolve("key.pem"));
    X509Certificate[] authorities = Pem.certificates(folder.resolve("ca.pem"));
    trust = trustIn(authorities);
    expiries = new Expiries(chain, authorities);
    context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {keys}, new TrustManager[] {trust}, null);
  }

  /**
   * @throws IllegalArgumentException if a file is missing or unfit
   */
  public static Tls read(Path folder) {
    try {
      return new Tls(folder.toAbsolutePath());
    } catch (IOException unreadable) {
      throw new IllegalArgumentException(
          "Cannot read ca.pem, certificate.pem and key.pem in %s (%s). See docs/security.md."
              .formatted(folder, unreadable),
          unreadable);
    } catch (GeneralSecurityException unfit) {
      throw refusal(folder, unfit);
    }
  }

  /** What this process calls with, unless it is a node, which goes by its config alone. */
  public static Optional<Tls> ofProcess() {
    return OF_PROCESS.updateAndGet(known -> known != null ? known : ofEnvironment());
  }

  /** In place of {@link #VARIABLE}, for a command that works on a local cluster. */
  public static void setForProcess(Optional<Tls> tls) {
    OF_PROCESS.set(tls);
  }

  /** Has a child process call as this one does. */
  public static void passOn(Map<String, String> environment) {
    environment.put(VARIABLE, ofProcess().map(tls -> tls.folder.toString()).orElse(""));
  }

  // The variable gives this process's calls a certificate, and encrypts them. It is off because it
  // needs the operator's certificates. Set it whenever the nodes have tls. The gain is safety,
  // which has no figure. See journal/bugs/X7-no-port-asks-who-is-there.md.
  private static Optional<Tls> ofEnvironment() {
    return Optional.ofNullable(System.getenv(VARIABLE))
        .filter(folder -> !folder.isEmpty())
        .map(folder -> read(Path.of(folder)));
  }

  /** Throws what every other party would object to, which is clearer now than in their logs. */
  public void requireFitForANode() {
    try {
      chain[0].checkValidity();
      trust.checkServerTrusted(chain, "UNKNOWN");
      trust.checkClientTrusted(chain, "UNKNOWN");
    } catch (CertificateException unfit) {
      throw refusal(folder, unfit);
    }
  }

  /** Throws if those who call a node by that host would refuse this certificate. */
  public void requireFitFor(String host) {
    try {
      TrialHandshake.between(clientEngine(host, 0), serverEngine());
    } catch (SSLException refused) {
      throw new IllegalArgumentException(
          "The certificate in %s is not for %s (%s). Give this node its own. See docs/security.md."
              .formatted(folder, host, refused.getMessage()),
          refused);
    }
  }

  /** It demands a certificate. What that may do is for {@link Access} to say. */
  public SSLEngine serverEngine(String... applicationProtocols) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setNeedClientAuth(true);
    parameters.setApplicationProtocols(applicationProtocols);
    engine.setSSLParameters(parameters);
    return engine;
  }

  /** It accepts only a node whose certificate names that host. */
  public SSLEngine clientEngine(String host, int port) {
    SSLEngine engine = context.createSSLEngine(host.replaceAll("[\\[\\]]", ""), port);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  public Expiries expiries() {
    return expiries;
  }

  public Role role() {
    return role;
  }

  /** Whoever connects with this, or with the two managers, must check the host's name too. */
  public SSLContext context() {
    return context;
  }

  public KeyManager keyManager() {
    return keys;
  }

  public TrustManager trustManager() {
    return trust;
  }

  private static KeyManager keysOf(X509Certificate[] chain, Path keyFile)
      throws IOException, GeneralSecurityException {
    char[] noPassword = {};
    KeyStore store = emptyStore();
    store.setKeyEntry("own", Pem.keyOf(chain[0], keyFile), noPassword, chain);
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, noPassword);
    return factory.getKeyManagers()[0];
  }

  private static RoleTrust trustIn(X509Certificate[] authorities)
      throws IOException, GeneralSecurityException {
    KeyStore store = emptyStore();
    for (int i = 0; i < authorities.length; i++) {
      store.setCertificateEntry("ca-" + i, authorities[i]);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return new RoleTrust((X509ExtendedTrustManager) factory.getTrustManagers()[0]);
  }

  /** It never leaves memory, so it is of the kind that spends no time on a password. */
  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static IllegalArgumentException refusal(Path folder, GeneralSecurityException unfit) {
    return new IllegalArgumentException(
        "The files in %s are unfit for TLS: %s. See docs/security.md."
            .formatted(folder, unfit.getMessage()),
        unfit);
  }
}
