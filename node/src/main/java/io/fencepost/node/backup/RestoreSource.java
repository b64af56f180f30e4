package io.fencepost.node.backup;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import java.io.Closeable;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** What a cluster can be restored from. Its files stay until it is closed. */
public interface RestoreSource extends Closeable {
  /**
   * A snapshot, and the keys for which it counts.
   *
   * @param files by their names in the snapshot
   */
  record Piece(HashRange range, Map<String, Path> files) {}

  Charter charter();

  /** In the order of their ranges, which cover every key. */
  List<Piece> pieces();
}
