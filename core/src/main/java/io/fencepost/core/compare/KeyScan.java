package io.fencepost.core.compare;

import io.fencepost.core.rights.PartFilter;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Records;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.KeysPage;
import io.fencepost.protocol.ListKeysRequest;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.StoredRecord;
import java.util.HashSet;
import java.util.Set;

/** Finds one page of a shard's keys. The shard's thread makes it, and a fetcher runs it. */
final class KeyScan {
  private static final int MOST_RECORDS = 5_000;
  private static final int MOST_BYTES = 8 << 20;

  private final ListKeysRequest request;
  private final Records records;
  private final long untilHash;
  private final Set<Integer> readable = new HashSet<>();
  private final KeysPage.Builder page = KeysPage.newBuilder();
  private long lastHash = -1;
  private int seen;
  private long bytes;

  KeyScan(ListKeysRequest request, ShardState state) {
    this.request = request;
    records = state.records();
    untilHash = state.range().getUntil();
    Request.Builder asker = Request.newBuilder();
    if (request.hasSender()) {
      asker.setSender(request.getSender());
    }
    PartFilter filter = state.rights().filterFor(asker.build());
    for (ApplyQueue queue : state.queues().all()) {
      Database database = queue.database();
      if (filter.shows(database.getName()) && !HistoryEvents.goTo(database)) {
        readable.add(database.getId());
        if (database.getImporting()) {
          page.setImporting(database.getName());
        }
      }
    }
  }

  KeysPage run() {
    if (!page.getImporting().isEmpty()) {
      return page.build();
    }
    if (records.readFrom(request.getFrom(), untilHash, this::visit)) {
      page.getNextBuilder().setHash(untilHash);
    }
    return page.build();
  }

  private boolean visit(String key, StoredRecord record) {
    long hash = KeyHash.of(key);
    if (hash != lastHash && (seen >= MOST_RECORDS || bytes >= MOST_BYTES)) {
      page.getNextBuilder().setHash(hash);
      return false;
    }
    lastHash = hash;
    seen++;
    bytes += record.getSerializedSize();
    if (key.startsWith(request.getPrefix())
        && record.getPartsList().stream()
            .anyMatch(it -> readable.contains(it.getDatabase()) && !it.getValue().isEmpty())) {
      page.addKeysBuilder().setKey(key).setVersion(record.getVersion());
      if (page.getKeysCount() >= request.getLimit()) {
        page.getNextBuilder().setHash(hash).setAfter(key);
        return false;
      }
    }
    return true;
  }
}
