package io.fencepost.targets.jdbc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * The latest writes that passed the fence, and whose commits were not answered. If one of them is
 * then found to be there, the token is its own, however a department's {@code read} spells the row.
 */
public final class UnansweredWrites {
  private static final int MAX_WRITES = 65_536;

  private record Key(String entity, long token) {}

  private final Cache<Key, HashCode> known =
      CacheBuilder.newBuilder().maximumSize(MAX_WRITES).build();

  /** A call may run out of time, and be reported as failed, while its commit is still under way. */
  private final Queue<List<Write>> underWay = new ConcurrentLinkedQueue<>();

  /** Either {@link #answered} or {@link #add} must follow. */
  public void committing(List<Write> writes) {
    if (!writes.isEmpty()) {
      underWay.add(writes);
    }
  }

  public void answered(List<Write> writes) {
    underWay.remove(writes);
  }

  public void add(List<Write> writes) {
    writes.forEach(write -> known.put(keyOf(write), hashOf(write)));
    underWay.remove(writes);
  }

  long highestOf(List<Write> writes) {
    Set<Key> open =
        underWay.stream()
            .flatMap(List::stream)
            .map(UnansweredWrites::keyOf)
            .collect(Collectors.toSet());
    return writes.stream()
        .filter(it -> open.contains(keyOf(it)) || contains(it))
        .mapToLong(Write::getToken)
        .max()
        .orElse(0);
  }

  public boolean contains(Write write) {
    HashCode value = known.size() == 0 ? null : known.getIfPresent(keyOf(write));
    return value != null && value.equals(hashOf(write));
  }

  public Answer explain(Write write, Answer answer) {
    return answer.getHoldsOther() && contains(write)
        ? answer.toBuilder().clearHoldsOther().build()
        : answer;
  }

  private static Key keyOf(Write write) {
    return new Key(write.getEntity(), write.getToken());
  }

  private static HashCode hashOf(Write write) {
    return Hashing.sha256().hashBytes(write.getValue().asReadOnlyByteBuffer());
  }
}
