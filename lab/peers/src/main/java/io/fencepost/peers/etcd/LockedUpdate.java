package io.fencepost.peers.etcd;

import com.google.protobuf.ByteString;
import io.fencepost.peers.Part;
import io.fencepost.peers.Session.Change;
import io.fencepost.peers.StoredRecord;
import io.fencepost.peers.etcd.api.Compare;
import io.fencepost.peers.etcd.api.DeleteRangeRequest;
import io.fencepost.peers.etcd.api.KeyValue;
import io.fencepost.peers.etcd.api.PutRequest;
import io.fencepost.peers.etcd.api.RangeRequest;
import io.fencepost.peers.etcd.api.RangeResponse;
import io.fencepost.peers.etcd.api.RequestOp;
import io.fencepost.peers.etcd.api.TxnRequest;
import io.fencepost.peers.etcd.api.TxnResponse;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Each caller puts a leased key, whose revision is its token and its place in the queue. With
 * nobody ahead, an update is two transactions: join and read, and then write and leave. etcd's own
 * recipe scans the whole queue for every lock. Here a tail key names the predecessor, and the queue
 * is scanned only if that one left without saving.
 */
final class LockedUpdate {
  private final Link link;
  private final Keys keys;
  private final int entity;
  private final ByteString lock;
  private final Change change;
  private volatile long token;

  LockedUpdate(Link link, Keys keys, int entity, long caller, Change change) {
    this.link = link;
    this.keys = keys;
    this.entity = entity;
    this.lock = keys.lock(entity, caller);
    this.change = change;
  }

  static StoredRecord record(RangeResponse found) {
    return found.getKvsCount() == 0
        ? StoredRecord.EMPTY
        : StoredRecord.decode(found.getKvs(0).getValue().toByteArray());
  }

  CompletableFuture<Long> start() {
    return link.transact(
            TxnRequest.newBuilder()
                .addSuccess(step(put(keys.tail(entity), lock).setPrevKv(true)))
                .addSuccess(step(put(lock, ByteString.EMPTY).setLease(link.lease().getId())))
                .addSuccess(step(readRecord())))
        .thenCompose(this::joined);
  }

  /** A predecessor that saved held the lock, so nobody else is ahead. */
  private CompletableFuture<Long> joined(TxnResponse response) {
    token = response.getHeader().getRevision();
    KeyValue tail = response.getResponses(0).getResponsePut().getPrevKv();
    StoredRecord record = record(response.getResponses(2).getResponseRange());
    return record.version() == tail.getModRevision()
        ? commit(record)
        : follow(tail.getValue(), tail.getModRevision());
  }

  private CompletableFuture<Long> follow(ByteString predecessor, long itsToken) {
    return link.deletionOf(predecessor)
        .thenCompose(gone -> link.range(readRecord()))
        .thenApply(LockedUpdate::record)
        .thenCompose(record -> record.version() == itsToken ? commit(record) : findPredecessor());
  }

  private CompletableFuture<Long> findPredecessor() {
    RangeRequest.Builder ahead =
        RangeRequest.newBuilder()
            .setKey(keys.lock(entity, 0))
            .setRangeEnd(keys.lock(entity + 1, 0))
            .setMaxCreateRevision(token - 1);
    return link.transact(
            TxnRequest.newBuilder().addSuccess(step(ahead)).addSuccess(step(readRecord())))
        .thenCompose(
            response ->
                response.getResponses(0).getResponseRange().getKvsList().stream()
                    .max(Comparator.comparingLong(KeyValue::getCreateRevision))
                    .map(last -> follow(last.getKey(), last.getCreateRevision()))
                    .orElseGet(() -> commit(record(response.getResponses(1).getResponseRange()))));
  }

  private CompletableFuture<Long> commit(StoredRecord record) {
    return change
        .of(record)
        .thenCompose(parts -> link.transact(write(record, parts)))
        .thenApply(
            response -> {
              if (!response.getSucceeded()) {
                throw new IllegalStateException("the lock was lost");
              }
              return token;
            });
  }

  private TxnRequest.Builder write(StoredRecord record, List<Part> parts) {
    ByteString next = ByteString.copyFrom(record.with(token, parts).encode());
    TxnRequest.Builder write =
        TxnRequest.newBuilder()
            .addCompare(
                Compare.newBuilder()
                    .setKey(lock)
                    .setTarget(Compare.CompareTarget.CREATE)
                    .setCreateRevision(token))
            .addSuccess(step(put(keys.record(entity), next)))
            .addSuccess(
                RequestOp.newBuilder()
                    .setRequestDeleteRange(DeleteRangeRequest.newBuilder().setKey(lock)));
    for (Part part : parts) {
      ByteString entry = keys.outboxEntry(part.database(), token, entity);
      write.addSuccess(step(put(entry, ByteString.copyFrom(part.bytes()))));
    }
    return write;
  }

  private RangeRequest.Builder readRecord() {
    return RangeRequest.newBuilder().setKey(keys.record(entity));
  }

  private static PutRequest.Builder put(ByteString key, ByteString value) {
    return PutRequest.newBuilder().setKey(key).setValue(value);
  }

  private static RequestOp.Builder step(PutRequest.Builder put) {
    return RequestOp.newBuilder().setRequestPut(put);
  }

  private static RequestOp.Builder step(RangeRequest.Builder range) {
    return RequestOp.newBuilder().setRequestRange(range);
  }
}
