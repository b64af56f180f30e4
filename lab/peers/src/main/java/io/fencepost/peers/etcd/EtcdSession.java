package io.fencepost.peers.etcd;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.fencepost.harness.workload.Workload;
import io.fencepost.peers.Part;
import io.fencepost.peers.Session;
import io.fencepost.peers.StoredRecord;
import io.fencepost.peers.etcd.api.KeyValue;
import io.fencepost.peers.etcd.api.RangeRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** A few multiplexed connections to the leader. */
final class EtcdSession implements Session {
  private static final int CONNECTIONS = 2;

  /** Pages have both their ends given, since etcd walks the whole of a range that has a limit. */
  private static final int PAGE_SPAN = 5_000;

  private final HostAndPort leader;
  private final Workload workload;
  private final List<Link> links;
  private final Keys keys;
  private final AtomicLong lastCaller = new AtomicLong();

  EtcdSession(HostAndPort leader, Workload workload) {
    this.leader = leader;
    this.workload = workload;
    this.links = Stream.generate(() -> new Link(leader)).limit(CONNECTIONS).toList();
    this.keys = new Keys(links.get(0).lease().getHeader().getRevision());
  }

  @Override
  public String description() {
    return "etcd %s, three members".formatted(Link.status(leader).getVersion());
  }

  @Override
  public CompletableFuture<StoredRecord> read(int entity) {
    return any()
        .range(RangeRequest.newBuilder().setKey(keys.record(entity)))
        .thenApply(LockedUpdate::record);
  }

  @Override
  public CompletableFuture<Long> update(int entity, Change change) {
    return new LockedUpdate(any(), keys, entity, lastCaller.incrementAndGet(), change).start();
  }

  @Override
  public void forEachRecord(ObjIntConsumer<StoredRecord> visitor) {
    for (int from = 0; from < workload.entities(); from += PAGE_SPAN) {
      for (KeyValue found : page(keys.record(from), keys.record(from + PAGE_SPAN))) {
        visitor.accept(
            StoredRecord.decode(found.getValue().toByteArray()),
            (int) Keys.number(found.getKey(), 0));
      }
    }
  }

  @Override
  public void forEachOutboxEntry(Consumer<OutboxEntry> visitor) {
    long lastToken =
        any()
            .range(RangeRequest.newBuilder().setKey(keys.record(0)))
            .join()
            .getHeader()
            .getRevision();
    for (int database = 0; database < workload.databases().size(); database++) {
      for (long from = keys.run(); from <= lastToken; from += PAGE_SPAN) {
        for (KeyValue found :
            page(
                keys.outboxEntry(database, from, 0),
                keys.outboxEntry(database, from + PAGE_SPAN, 0))) {
          visitor.accept(
              new OutboxEntry(
                  (int) Keys.number(found.getKey(), 2),
                  Keys.number(found.getKey(), 1),
                  new Part(database, found.getValue().toByteArray())));
        }
      }
    }
  }

  @Override
  public void close() {
    links.forEach(Link::close);
  }

  private List<KeyValue> page(ByteString from, ByteString until) {
    return any()
        .range(RangeRequest.newBuilder().setKey(from).setRangeEnd(until))
        .join()
        .getKvsList();
  }

  private Link any() {
    return links.get(ThreadLocalRandom.current().nextInt(links.size()));
  }
}
