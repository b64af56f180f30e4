package io.fencepost.node.shard.warmup;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.fencepost.core.Shard;
import io.fencepost.core.base.Settings;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Update;
import io.fencepost.protocol.WriteId;
import java.util.List;

/**
 * Leads a scratch shard for a moment, so that the leader's code is loaded and compiled before a
 * restarted node gets its shards back. It touches no disk, no network and no real shard.
 */
final class Rehearsal {
  private static final int ENTITIES = 8;
  private static final int KEYS = 300;
  private static final long ROUND_NANOS = 10_000_000;
  private static final ByteString VALUE =
      ByteString.copyFromUtf8("{\"visits\": 1, \"ward\": \"" + "a".repeat(150) + "\"}");
  private static final ByteString OPERATIONS =
      ByteString.copyFromUtf8("[{\"op\": \"increment\", \"path\": \"/visits\", \"value\": 1}]");
  private static final List<Database> DATABASES =
      List.of(
          Database.newBuilder().setId(1).setName("one").build(),
          Database.newBuilder().setId(2).setName("two").build());

  private final ScratchPorts ports = new ScratchPorts(this::replay);
  private final Shard shard =
      new Shard(
          HashRange.newBuilder().setUntil(KeyHash.SPACE).build(),
          DATABASES,
          Settings.DEFAULTS,
          ports.ports());
  private final int rounds;
  private long requests;
  private long logTimeMillis;
  private int saved;

  Rehearsal(int rounds) {
    this.rounds = rounds;
  }

  void run() {
    shard.beganLeading(1, 0);
    ports.pass(ROUND_NANOS, shard::tick);
    for (int round = 0; round < rounds; round++) {
      for (int i = 0; i < ENTITIES; i++) {
        String entity = "entity-" + (round * i) % KEYS;
        send(entity, Request.newBuilder().setRead(Read.getDefaultInstance()));
        send(
            entity,
            Request.newBuilder().setLock(Lock.newBuilder().setCallers(1).setAhead(i % 4 > 0)));
      }
      send("entity-0", Request.newBuilder().setPatch(patch()));
      ports.pass(ROUND_NANOS, shard::tick);
    }
    shard.report();
    checkState(saved == rounds * (ENTITIES + 1), "The rehearsal saved %s writes", saved);
  }

  private void replay(LogEntry entry) {
    shard.replay(entry);
  }

  private Patch.Builder patch() {
    return Patch.newBuilder()
        .addParts(Part.newBuilder().setDatabase("one").setValue(OPERATIONS))
        .setWriteId(WriteId.newBuilder().setBornMs(logTimeMillis).setSequence(requests));
  }

  private void send(String entity, Request.Builder draft) {
    Request request = ScratchPorts.overTheWire(draft.setId(++requests).setEntity(entity).build());
    checkState(RequestCheck.problemWith(request).isEmpty());
    ports.later(() -> shard.handle(Call.of(request, new Player(entity))));
  }

  private void commit(String entity, long token) {
    Update.Builder update = Update.newBuilder();
    for (Database database : DATABASES) {
      update.addParts(Part.newBuilder().setDatabase(database.getName()).setValue(VALUE));
    }
    send(
        entity,
        Request.newBuilder().setCommit(Commit.newBuilder().setToken(token).addUpdates(update)));
  }

  private final class Player implements Caller {
    private final String entity;

    Player(String entity) {
      this.entity = entity;
    }

    @Override
    public void answer(Response sent) {
      Response response = ScratchPorts.overTheWire(sent);
      logTimeMillis = Math.max(logTimeMillis, response.getLogTimeMs());
      if (response.hasGranted()) {
        commit(entity, response.getGranted().getToken());
      } else if (response.hasSaved()) {
        saved++;
      }
    }

    @Override
    public boolean isGone() {
      return false;
    }

    @Override
    public String name() {
      return "rehearsal";
    }
  }
}
