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

  /** Makes all creations, renamings and deletions so far durable. */
  void syncFolder() throws IOException;

  /** Several threads may read while one writes. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Fills the buffer, or as much of it as the file has. */
    void read(long offset, ByteBuffer into) throws IOException;

    /** Writes all that remains in the buffer. */
    void write(long offset, ByteBuffer from) throws IOException;

    /** Makes the file's bytes and its size durable. */
    void sync() throws IOException;
  }
}
