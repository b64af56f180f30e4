package io.fencepost.harness.peer;

/** One running server of a peer. It ends with this JVM, however that ends. */
public interface PeerServer extends AutoCloseable {
  ProcessHandle process();

  /** Returns once it has ended. */
  @Override
  void close();
}
