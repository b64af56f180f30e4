package io.fencepost.cli.repair;

import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.PreviewRewindRequest;
import io.fencepost.protocol.RewindPreview;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/** Asks the shards what a rewind of one database would send. It changes nothing. */
record RewindPreviews(ComparisonCalls calls, String database) {
  private static final SecureRandom IDS = new SecureRandom();

  interface Waiting {
    /**
     * @param trouble empty if the search is merely not done yet
     */
    void waitFor(String trouble) throws InterruptedException;
  }

  List<RewindPreview> ofAllShards(Waiting waiting) throws InterruptedException {
    long id = IDS.nextLong();
    // All shards search at once, though their results are taken in turn.
    for (ClusterStatus.Shard shard : calls.status().shards()) {
      ask(shard.range().from(), id);
    }
    List<RewindPreview> previews = new ArrayList<>();
    for (long hash = 0; hash < KeyHash.SPACE; ) {
      RewindPreview preview = ask(hash, id);
      if (preview.getDone()) {
        previews.add(preview);
        hash = preview.getUntilHash();
      } else {
        waiting.waitFor(preview.getTrouble());
      }
    }
    return previews;
  }

  private RewindPreview ask(long hash, long id) throws InterruptedException {
    PreviewRewindRequest request =
        PreviewRewindRequest.newBuilder().setDatabase(database).setFromHash(hash).setId(id).build();
    return calls.persist(() -> calls.leaderOf(hash).previewRewind(request), why -> {});
  }
}
