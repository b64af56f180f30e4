package io.fencepost.raft.log;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The sizes of a log's files.
 *
 * @param segmentBytes after which the next file is begun. The last batch may go beyond.
 * @param slotBytes the largest batch that takes only one sync. A folder keeps it for life.
 */
public record LogSettings(int segmentBytes, int slotBytes) {
  public static final LogSettings DEFAULTS = new LogSettings(64 << 20, 1 << 20);

  public LogSettings {
    checkArgument(
        slotBytes > 0 && slotBytes % 512 == 0, "a slot must be whole sectors, not %s", slotBytes);
    checkArgument(segmentBytes > 2L * slotBytes, "a segment must hold more than its two slots");
  }
}
