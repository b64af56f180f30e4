package io.fencepost.targets.jdbc.postgres;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.util.PSQLException;

/**
 * The driver's own TLS, with a {@link PostgresGreeting} above it. This class is public only for the
 * driver to load it.
 */
public final class PostgresTlsSockets extends LibPQFactory {
  public PostgresTlsSockets(Properties properties) throws PSQLException {
    super(properties);
  }

  @Override
  public Socket createSocket(Socket plain, String host, int port, boolean closesPlain)
      throws IOException {
    return new ForwardingTlsSocket((SSLSocket) super.createSocket(plain, host, port, closesPlain)) {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new PostgresGreeting(super.getOutputStream());
      }
    };
  }
}
