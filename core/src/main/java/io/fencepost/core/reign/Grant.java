package io.fencepost.core.reign;

import io.fencepost.core.request.Call;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right to one commit: a grant, or a preview. It keeps no value of the record, so an abandoned
 * one costs little.
 */
final class Grant {
  final EntityLock lock;
  final long client;
  final long token;
  final int tokens;
  final int leaseMillis;
  final long grantedNanos;
  final long baseVersion;
  final long baseBytes;
  final PartTokens baseTokens;
  final boolean isPreview;

  /** Its holder was not shown these, and so may not replace them. */
  final List<String> unknownParts;

  /** Nor these, which it asked for and may not read. It may still send them events. */
  final List<String> hiddenParts;

  /** Further commits with this token that arrived while the first was in flight. */
  final List<Call> copies = new ArrayList<>();

  /** Null once a commit has been accepted. */
  Timers.@Nullable Timer lease;

  /** Whether it is a preview that will lapse, because others wait behind it. */
  boolean isWaitedFor;

  Grant(
      EntityLock lock,
      long client,
      long token,
      int tokens,
      int leaseMillis,
      long grantedNanos,
      Shown base,
      boolean isPreview) {
    this.isPreview = isPreview;
    this.lock = lock;
    this.client = client;
    this.token = token;
    this.tokens = tokens;
    this.leaseMillis = leaseMillis;
    this.grantedNanos = grantedNanos;
    unknownParts = base.importing();
    hiddenParts = base.record().getHiddenPartsList();
    baseVersion = base.record().getVersion();
    baseBytes = base.valueBytes();
    baseTokens = base.tokens();
  }

  boolean isCommitting() {
    return lease == null;
  }
}
