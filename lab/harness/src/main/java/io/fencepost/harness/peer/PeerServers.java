package io.fencepost.harness.peer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The servers of a peer that this process runs. Any thread may close them, also as they start. */
public final class PeerServers implements AutoCloseable {
  /** One of them, with where it runs. */
  public record Running(PeerPlace place, PeerServer server) {}

  private final List<Running> running = new ArrayList<>();
  private boolean closed;

  public synchronized PeerServer start(Peer peer, PeerPlace place) throws IOException {
    if (closed) {
      throw new IOException("nothing more can start, because this JVM is exiting");
    }
    PeerServer server = peer.serve(place);
    running.add(new Running(place, server));
    return server;
  }

  public synchronized List<Running> running() {
    return List.copyOf(running);
  }

  @Override
  public synchronized void close() {
    closed = true;
    running.forEach(each -> each.server().close());
  }
}
