package io.fencepost.raft;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * What the guard has heard, while it waits for the databases' marks.
 *
 * @param best the end of the best log
 * @param witnesses each replica's {@link RaftHost#witnesses}
 * @param restsOnDisks whether a majority may be on old disks. If not, the marks need only show that
 *     no override has ended this history.
 */
public record Doubt(Position best, List<ByteString> witnesses, boolean restsOnDisks) {}
