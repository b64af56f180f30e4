package io.fencepost.protocol.tls;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** A handshake in memory, which judges a certificate exactly as a caller will. */
final class TrialHandshake {
  private TrialHandshake() {}

  static void between(SSLEngine client, SSLEngine server) throws SSLException {
    client.beginHandshake();
    server.beginHandshake();
    boolean goesOn = true;
    while (goesOn) {
      goesOn = passRecord(client, server) || passRecord(server, client);
    }
  }

  /** False if the sender has nothing to say. */
  private static boolean passRecord(SSLEngine sender, SSLEngine receiver) throws SSLException {
    ByteBuffer record = ByteBuffer.allocate(sender.getSession().getPacketBufferSize());
    if (sender.wrap(ByteBuffer.allocate(0), record).bytesProduced() == 0) {
      return false;
    }
    receiver.unwrap(record.flip(), ByteBuffer.allocate(record.capacity()));
    for (Runnable task; (task = receiver.getDelegatedTask()) != null; ) {
      task.run();
    }
    return true;
  }
}
