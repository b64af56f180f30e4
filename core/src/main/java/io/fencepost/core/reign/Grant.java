package io.fencepost.core.reign;

import io.fencepost.core.Call;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The right to one commit. It keeps no value of the record, so an abandoned one costs little. */
final class Grant {
  final EntityLock lock;
  final long token;
  final int tokens;
  final int leaseMillis;
  final long grantedNanos;
  final long baseVersion;
  final long baseBytes;
  final PartTokens baseTokens;

  /** Further commits with this token that arrived while the first was in flight. */
  final List<Call> copies = new ArrayList<>();

  /**
   * Null once a commit has been accepted. From then on only its replay or the end of the reign
   * frees the lock: this is the line that the whole system exists for.
   */
  Timers.@Nullable Timer lease;

  Grant(
      EntityLock lock,
      long token,
      int tokens,
      int leaseMillis,
      long grantedNanos,
      StoredRecord base) {
    this.lock = lock;
    this.token = token;
    this.tokens = tokens;
    this.leaseMillis = leaseMillis;
    this.grantedNanos = grantedNanos;
    baseVersion = base.getVersion();
    baseBytes = RecordDraft.bytesOf(base.getPartsList());
    baseTokens = new PartTokens(base);
  }

  boolean isCommitting() {
    return lease == null;
  }
}
