package io.fencepost.targets.jdbc.session;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * A socket on which a {@link Pipeline} cannot jam. Both drivers send all their statements before
 * they read any answer, and a server whose answers are not read stops reading too. So a pipeline's
 * bytes are held back until its first read, and another thread sends them while this one reads.
 */
public class DuplexSocket extends Socket {
  /** The kernel takes this much whether or not the server reads. */
  private static final int NEVER_BLOCKS_BYTES = 8 << 10;

  private static final ThreadLocal<Boolean> IS_IN_PIPELINE = ThreadLocal.withInitial(() -> false);
  private static final Executor SENDERS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("jdbc-sender-%d").setDaemon(true).build());

  private final ByteString.Output held = ByteString.newOutput(NEVER_BLOCKS_BYTES);
  private CompletableFuture<?> sending = CompletableFuture.completedFuture(true);

  /** Takes an exchange that ends by reading. */
  public static void pipelined(Sql.Action exchange) throws SQLException {
    IS_IN_PIPELINE.set(true);
    try {
      exchange.run();
    } finally {
      IS_IN_PIPELINE.set(false);
    }
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read() throws IOException {
        sendHeld();
        return in.read();
      }

      @Override
      public int read(byte[] bytes, int from, int length) throws IOException {
        sendHeld();
        return in.read(bytes, from, length);
      }
    };
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(int one) throws IOException {
        write(new byte[] {(byte) one}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        if (!hold(bytes, from, length)) {
          out.write(bytes, from, length);
        } else if (!IS_IN_PIPELINE.get()) {
          sendHeld();
        }
      }
    };
  }

  /** False if they may go at once, since they would overtake nothing. */
  private synchronized boolean hold(byte[] bytes, int from, int length) {
    boolean mustWait = IS_IN_PIPELINE.get() || held.size() > 0 || !sending.isDone();
    if (mustWait) {
      held.write(bytes, from, length);
    }
    return mustWait;
  }

  private synchronized void sendHeld() throws IOException {
    if (held.size() == 0) {
      return;
    }
    ByteString bytes = held.toByteString();
    held.reset();
    OutputStream out = super.getOutputStream();
    if (bytes.size() <= NEVER_BLOCKS_BYTES && sending.isDone()) {
      bytes.writeTo(out);
    } else {
      sending = sending.thenRunAsync(() -> send(bytes, out), SENDERS);
    }
  }

  private static void send(ByteString bytes, OutputStream out) {
    try {
      bytes.writeTo(out);
    } catch (IOException lost) {
      // The reader finds that too, after the server's last words.
    }
  }
}
