package io.fencepost.raft.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One folder. Every call may block. A power cut keeps what was synced, and any part of the rest,
 * sector by sector.
 */
public interface Disk {
  List<String> list() throws IOException;

  /** Creates the file if there is none. */
  File open(String name) throws IOException;

  void rename(String from, String to) throws IOException;

  void delete(String name) throws IOException;

  /**
   * The same for a file that nobody needs any more, if it has no other name. It takes longer, and
   * holds up others' syncs less.
   */
  default void deleteGently(String name) throws IOException {
    delete(name);
  }

  /** Whether the file also has a name elsewhere. */
  default boolean isShared(String name) throws IOException {
    return false;
  }

  /** Makes all creations, renamings and deletions so far durable. */
  void syncFolder() throws IOException;

  /** Several threads may read while one writes. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Fills the buffer, or as much of it as the file has. */
    void read(long offset, ByteBuffer into) throws IOException;

    /** Writes all that remains in the buffer. */
    void write(long offset, ByteBuffer from) throws IOException;

    /** Leaves the next sync that much less to do. It need make nothing durable. */
    default void send(long offset, int bytes) throws IOException {
      sync();
    }

    /** Makes the file's bytes and its size durable. */
    void sync() throws IOException;
  }
}
