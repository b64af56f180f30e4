package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithSize;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.ShardImage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class ShardFuzzTest {
  private static final String STORY =
      """
      id: 1 entity: "a" lock { callers: 2 }
      id: 0 entity: "a" lock { lease_ms: 100 wait_ms: 5000 }
      id: 1 entity: "a" renew { token: 1 }
      id: 0 entity: "a" commit { token: 1 updates { parts { database: "up" value: "[1]" } } \
      updates { parts { database: "down" value: "null" } } }
      id: 0 entity: "a" cancel {}
      id: 2 entity: "a" release { token: 4 }
      id: 3 entity: "b" patch { idempotency_key: "k" return_parts: true parts { database: "down" \
      value: '[{"op":"increment","path":"/n","value":1}]' } }
      id: 5 entity: "b" patch { write_id { born_ms: 1 } if_version: 0 parts { database: "up" \
      value: '[{"op":"copy","from":"","path":"/a"}]' } }
      id: 1 entity: "b" read {}
      id: 6 entity: "b" lock { wait_ms: 600000 lease_ms: 60000 callers: 2147483647 }
      id: 7 entity: "b" patch { idempotency_key: "l" parts { database: "down" value: "[]" } }
      id: 7 entity: "a" lock {}
      id: 1 entity: "a" lock {}
      """;

  private static final String COMMANDS =
      """
      database: "down" paused: true catch_up_cap: 4294967295
      database: "down" paused: false retry_parked: true retry_entity: "a"
      database: "up" give_up { entity: "a" token: 1 by: "me" reason: "why not" }
      database: "up" clear_alarms { lost { slot: 1 entity: "a" token: 1 } }
      database: "down" import_bookmark { changed_in: 1 after: "b" rows: 2 leaps: 3 }
      """;

  static Stream<List<byte[]>> stories() throws TextFormat.ParseException {
    List<byte[]> story = new ArrayList<>();
    for (String line : STORY.lines().toList()) {
      story.add(TextFormat.parse(line, Request.class).toByteArray());
    }
    return Stream.of(story);
  }

  static Stream<List<byte[]>> commands() throws TextFormat.ParseException {
    List<byte[]> commands = new ArrayList<>();
    for (String line : COMMANDS.lines().toList()) {
      commands.add(TextFormat.parse(line, QueueControl.class).toByteArray());
    }
    return Stream.of(commands);
  }

  static Stream<byte[]> images() throws TextFormat.ParseException {
    return stories().map(story -> play(story.subList(0, 5)).image().toByteArray());
  }

  /** Bytes, because Jazzer's protobuf mutator can build messages that no bytes stand for. */
  @MethodSource("stories")
  @FuzzTest
  void noRequestThatPassesTheCheckStopsAReplicaOrPartsTwo(
      @NotNull @WithSize(max = 40) List<byte @NotNull []> requests) {
    play(requests).assertReplicasAgreeAndEveryRequestWasAnsweredOnce();
  }

  /** Few random changes would make two requests that differ in nothing else. */
  @MethodSource("stories")
  @FuzzTest
  void norDoesACopyWithFieldsFromANewerClient(
      @NotNull @WithSize(max = 20) List<byte @NotNull []> requests) {
    List<byte[]> doubled = new ArrayList<>();
    for (byte[] wire : requests) {
      try {
        Request request = Request.parseFrom(wire);
        doubled.add(withUnknownFields(request.toBuilder().setId(0).build()).toByteArray());
        doubled.add(wire);
      } catch (InvalidProtocolBufferException malformed) {
        // It is left out.
      }
    }
    play(doubled).assertReplicasAgreeAndEveryRequestWasAnsweredOnce();
  }

  @MethodSource("commands")
  @FuzzTest
  void norDoesAnOperatorsCommand(@NotNull @WithSize(max = 20) List<byte @NotNull []> commands)
      throws TextFormat.ParseException {
    ShardPair shard = play(stories().findAny().orElseThrow().subList(0, 8));
    for (byte[] wire : commands) {
      try {
        shard.control(QueueControl.parseFrom(wire));
        shard.advance(wire.length % 2 * 3_000);
      } catch (InvalidProtocolBufferException malformed) {
        // It is left out.
      }
    }
    shard.assertReplicasAgreeAndEveryRequestWasAnsweredOnce();
  }

  /** A checksum keeps damaged images out, so a replica need not be able to serve from this one. */
  @MethodSource("images")
  @FuzzTest
  void anImageIsRefusedOrSurvivesBeingSavedAgain(byte[] input) {
    ShardPair shard = new ShardPair();
    try {
      ShardImage image = ShardImage.parseFrom(input);
      if (image.getQueuesList().stream().anyMatch(ShardFuzzTest::hasVastLine)) {
        return;
      }
      shard.restore(image);
    } catch (InvalidProtocolBufferException
        | IllegalStateException
        | IndexOutOfBoundsException refused) {
      return;
    }
    ShardImage saved = shard.image();
    shard.restore(saved);
    assertThat(shard.image()).isEqualTo(saved);
  }

  private static Message withUnknownFields(Message message) {
    Message.Builder marked = message.toBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof Message inner) {
                marked.setField(field, withUnknownFields(inner));
              }
            });
    UnknownFieldSet.Field one = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    return marked.setUnknownFields(UnknownFieldSet.newBuilder().addField(99, one).build()).build();
  }

  /** A line takes memory for its holes too, and no limit on them would be safe to enforce. */
  private static boolean hasVastLine(QueueImage queue) {
    return queue.getLineCount() > 0
        && (double) queue.getNextPosition() - queue.getLine(0).getPosition() > 100_000;
  }

  /** Each request's id also says what happens after it. */
  private static ShardPair play(List<byte[]> requests) {
    ShardPair shard = new ShardPair();
    for (byte[] wire : requests) {
      Request request;
      try {
        request = Request.parseFrom(wire);
      } catch (InvalidProtocolBufferException malformed) {
        continue;
      }
      shard.send(request);
      switch (Math.floorMod(request.getId(), 8)) {
        case 1, 2 -> shard.advance(1);
        case 3 -> shard.advance(3_000);
        case 4 -> shard.advance(25 * 3_600_000);
        case 5 -> shard.changeLeader();
        case 6 -> shard.replaceDatabase();
        case 7 -> shard.skipHalfOfAllTokens();
        default -> {}
      }
    }
    return shard;
  }
}
