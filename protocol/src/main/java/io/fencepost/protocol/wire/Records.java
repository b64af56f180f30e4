package io.fencepost.protocol.wire;

import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Saved;

/** Lets a patch's answer be read as a grant's or a read's is. */
public final class Records {
  private Records() {}

  /** Without {@code only}, it has no more than the changed parts. */
  public static EntityRecord in(Saved patch) {
    EntityRecord.Builder record =
        EntityRecord.newBuilder()
            .setVersion(patch.getVersion())
            .addAllParts(patch.getPartsList())
            .addAllUnknownParts(patch.getUnknownPartsList())
            .addAllHiddenParts(patch.getHiddenPartsList());
    return (patch.hasOnly() ? record.setOnly(patch.getOnly()) : record).build();
  }
}
