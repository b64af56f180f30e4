package io.fencepost.core.request;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.Update;
import java.util.List;

/** Tells a second copy of a write from a different write under the same identity. */
public final class Digest {
  private Digest() {}

  public static long of(Request request) {
    if (request.hasPatch()) {
      Patch patch = request.getPatch();
      long condition = patch.hasIfVersion() ? patch.getIfVersion() : -1;
      return RunningHash.next(0, condition, of(patch.getPartsList()));
    }
    long digest = 0;
    for (Update update : request.getCommit().getUpdatesList()) {
      digest = RunningHash.next(digest, 1, of(update.getPartsList()));
    }
    return digest;
  }

  /** A sum, because the order in which parts are named means nothing. */
  private static long of(List<Part> parts) {
    long sum = 0;
    for (Part part : parts) {
      ByteString value = Json.orDeletion(part.getValue());
      sum += RunningHash.next(0, part.getDatabase().hashCode(), RunningHash.ofValue(value));
    }
    return sum;
  }
}
