package io.fencepost.harness.peer;

import io.fencepost.testbed.ServerProcess;

/** One running server of a peer. It ends with this JVM, however that ends. */
public interface PeerServer extends AutoCloseable {
  static PeerServer of(ServerProcess server) {
    return new PeerServer() {
      @Override
      public ProcessHandle process() {
        return server.process();
      }

      @Override
      public void close() {
        server.close();
      }
    };
  }

  ProcessHandle process();

  /** Returns once it has ended. */
  @Override
  void close();
}
