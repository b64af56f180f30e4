package io.fencepost.node.compare;

import static io.fencepost.node.compare.PaperShards.DATABASE;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.ComparedPage;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.RecordCursor;
import java.util.Set;
import java.util.TreeSet;

/** Goes through all records in small pages, as the command does. */
final class Sweep {
  final Multiset<Standing> found = HashMultiset.create();
  final Set<String> left = new TreeSet<>();
  final Run run;
  final boolean restore;
  boolean isKilled;
  RecordCursor cursor = RecordCursor.getDefaultInstance();

  Sweep(Run run, boolean restore) {
    this.run = run;
    this.restore = restore;
    ask();
  }

  boolean isDone() {
    return cursor.getHash() == KeyHash.SPACE;
  }

  private void ask() {
    CompareRequest request =
        CompareRequest.newBuilder()
            .setDatabase(DATABASE)
            .setFrom(cursor)
            .setUntilHash(KeyHash.SPACE)
            .setMostRecords(1 + run.random.nextInt(6))
            .setRestore(restore)
            .setReplaceChanged(run.replacesChanged)
            .build();
    run.shards
        .comparerFor(cursor.getHash())
        .compare(request)
        .whenComplete(
            (page, failure) -> {
              if (failure == null) {
                add(page);
              }
              if (!isDone() && !isKilled) {
                run.shards.later(this::ask);
              }
            });
  }

  private void add(ComparedPage page) {
    cursor = page.getNext();
    found.add(Standing.IN_STEP, page.getInStep());
    page.getOthersList().forEach(entity -> found.add(entity.getStanding()));
    page.getOthersList().stream()
        .filter(it -> it.getStanding() == Standing.LEFT)
        .forEach(it -> left.add(it.getEntity()));
  }
}
