package io.fencepost.core;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.PartNames;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Update;
import java.util.List;

/** Short ways to write requests. */
final class Requests {
  static final String PATIENT = "patient/42";

  private Requests() {}

  static Request.Builder lock(String entity) {
    return Request.newBuilder().setEntity(entity).setLock(Lock.getDefaultInstance());
  }

  static Request.Builder commit(long token, Part... parts) {
    Update.Builder update = Update.newBuilder().addAllParts(List.of(parts));
    return Request.newBuilder()
        .setEntity(PATIENT)
        .setCommit(Commit.newBuilder().setToken(token).addUpdates(update));
  }

  static Request.Builder patch(String key, Part... parts) {
    return Request.newBuilder()
        .setEntity(PATIENT)
        .setPatch(Patch.newBuilder().setIdempotencyKey(key).addAllParts(List.of(parts)));
  }

  static Request.Builder read() {
    return Request.newBuilder().setEntity(PATIENT).setRead(Read.getDefaultInstance());
  }

  /** Changes the lock, patch or read, and returns it. */
  static Request.Builder only(Request.Builder request, String... databases) {
    PartNames only = PartNames.newBuilder().addAllDatabases(List.of(databases)).build();
    switch (request.getOperationCase()) {
      case LOCK -> request.getLockBuilder().setOnly(only);
      case PATCH -> request.getPatchBuilder().setOnly(only);
      default -> request.getReadBuilder().setOnly(only);
    }
    return request;
  }

  static Request.Builder lockAfter(String... databases) {
    Request.Builder lock = lock(PATIENT);
    lock.getLockBuilder().addAllWaitFor(List.of(databases));
    return lock;
  }

  static Request.Builder await(long version, String... databases) {
    return Request.newBuilder()
        .setEntity(PATIENT)
        .setAwait(Await.newBuilder().setVersion(version).addAllWaitFor(List.of(databases)));
  }

  static Part part(String database, String json) {
    return Part.newBuilder().setDatabase(database).setValue(ByteString.copyFromUtf8(json)).build();
  }

  static Part increment(String database) {
    return part(database, "[{\"op\":\"increment\",\"path\":\"/n\",\"value\":1}]");
  }
}
