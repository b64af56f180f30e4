package io.fencepost.node.api;

import io.fencepost.node.audit.AccessLog;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.protocol.wire.Frame;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Sends a node's own API reads of entities that nobody has, so that the way between a socket and a
 * shard is compiled before clients come. A follower turns them away, which takes that same way.
 */
final class Drill {
  private static final int ROUNDS = 12_000;
  private static final int MOST_READS_AT_ONCE = 3;
  private static final Duration LONGEST = Duration.ofSeconds(5);

  private Drill() {}

  static void run(InetSocketAddress api, Optional<Tls> tls) {
    long startNanos = System.nanoTime();
    // The address is this node's own interface, which its certificate need not name.
    try (Socket socket =
        tls.isEmpty() ? new Socket() : tls.get().context().getSocketFactory().createSocket()) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) LONGEST.toMillis());
      socket.connect(api, (int) LONGEST.toMillis());
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      socket.getOutputStream().write(Frame.encode(List.of(Frame.hello())));
      long id = 0;
      for (int i = 0; i < ROUNDS && System.nanoTime() - startNanos < LONGEST.toNanos(); i++) {
        int reads = 1 + i % MOST_READS_AT_ONCE;
        for (int sent = 0; sent < reads; sent++) {
          socket.getOutputStream().write(read(++id));
        }
        awaitAnswers(in, reads);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] read(long id) {
    Request.Builder request =
        Request.newBuilder()
            .setId(id)
            .setEntity(AccessLog.WARM_UP_KEYS + id)
            .setRead(Read.newBuilder());
    return Frame.encode(List.of(Frame.message(request.build())));
  }

  private static void awaitAnswers(DataInputStream in, int count) throws IOException {
    for (int left = count; left > 0; ) {
      int kind = in.readUnsignedByte();
      byte[] body = in.readNBytes(in.readInt());
      if (kind == Frame.MESSAGE && !Response.parseFrom(body).hasLeaderChanged()) {
        left--;
      }
    }
  }
}
