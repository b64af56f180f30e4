package io.fencepost.targets.jdbc.session;

import static java.util.Objects.requireNonNull;

import io.fencepost.targets.jdbc.postgres.PostgresGreeting;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Gives both drivers {@link DuplexSocket}s, and gets hold of MariaDB's. That driver's own way to
 * abort a connection sends KILL, with the session's number, to whichever server has the address by
 * then. This class is public only for the drivers to load it.
 */
public sealed class DriverSockets extends SocketFactory {
  private static final ThreadLocal<Socket> LATEST = new ThreadLocal<>();

  /** With a {@link PostgresGreeting}. */
  public static final class ForPostgres extends DriverSockets {
    @Override
    public Socket createSocket() {
      return new DuplexSocket() {
        @Override
        public OutputStream getOutputStream() throws IOException {
          return new PostgresGreeting(super.getOutputStream());
        }
      };
    }
  }

  /** That of the last connection which this thread has made. */
  public static Socket takeLatest() {
    Socket socket = requireNonNull(LATEST.get());
    LATEST.remove();
    return socket;
  }

  @Override
  public Socket createSocket() {
    Socket socket = new DuplexSocket();
    LATEST.set(socket);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw unused();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw unused();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw unused();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw unused();
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("The driver connects its sockets itself.");
  }
}
