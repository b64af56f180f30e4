package io.fencepost.core;

import static io.fencepost.core.TiedTable.BED;
import static io.fencepost.core.TiedTable.NOWHERE;
import static io.fencepost.core.TiedTable.WITH;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.HoldingUpdate;
import io.fencepost.protocol.ListParkedRequest;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Shards, a {@link TiedTable}, and clerks whose every step is valid when it is committed. */
final class Wards {
  static final String DATABASE = "stays";

  final SeededShards world;
  final TiedTable table;

  /** Where each patient has been, in the order acknowledged. */
  final Map<String, List<String>> places = new HashMap<>();

  /** The patients of the updates that changed a place, in the order acknowledged. */
  final List<String> moves = new ArrayList<>();

  private int keys;
  private int open;

  Wards(long seed, int shards, long mostSkewMicros) {
    this(seed, shards, mostSkewMicros, "");
  }

  Wards(long seed, int shards, long mostSkewMicros, String address) {
    world = new SeededShards(seed);
    world.mostSkewMicros = mostSkewMicros;
    table = new TiedTable(world);
    world.found(
        List.of(Database.newBuilder().setId(1).setName(DATABASE).setAddress(address).build()),
        table);
    world.pass(20);
    while (world.leaders().size() < shards) {
      world.splitSomewhere();
      world.pass(20);
    }
  }

  /** The ward's clerk takes each step as soon as the last one is acknowledged. */
  void run(String ward, int steps) {
    open++;
    List<String> patients = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      patients.add(ward + "/" + i);
    }
    step(ward, patients, steps);
  }

  /** One new patient after another, so that no token of their own keeps any from going first. */
  void admit(int from, int until) {
    open++;
    move(
        "admitted/" + from,
        BED + "of " + from,
        () -> {
          if (from + 1 < until) {
            admit(from + 1, until);
          }
          open--;
        });
  }

  /** So many updates that are tied to nothing, each for one of so many visitors. */
  void visit(String prefix, int visitors, int times) {
    open++;
    String visitor = prefix + world.random.nextInt(visitors);
    move(
        visitor,
        NOWHERE,
        () -> {
          if (times > 1) {
            visit(prefix, visitors, times - 1);
          }
          open--;
        });
  }

  void begin(String patient, String place) {
    open++;
    move(patient, place, () -> open--);
  }

  void move(String patient, String place) {
    begin(patient, place);
    awaitClerks();
  }

  void awaitClerks() {
    passUntil(60_000, () -> open == 0);
    assertThat(open).as("clerks at work").isZero();
  }

  /** Every update exactly once and in its patient's order, with nothing left behind. */
  void awaitAllDelivered(int millis) {
    awaitClerks();
    passUntil(millis, () -> pending() == 0);
    assertThat(parked()).isEmpty();
    assertThat(pending()).as("pending").isZero();
    assertThat(table.places).isEqualTo(places);
  }

  void passUntil(int millis, BooleanSupplier isDone) {
    for (int passed = 0; passed < millis && !isDone.getAsBoolean(); passed += 20) {
      world.pass(20);
    }
  }

  List<ParkedChain> parked() {
    ListParkedRequest request = ListParkedRequest.newBuilder().setDatabase(DATABASE).build();
    return world.leaders().stream()
        .flatMap(leader -> leader.listParked(request).stream())
        .flatMap(page -> page.getParkedList().stream())
        .toList();
  }

  List<HoldingUpdate> holdingUpdates() {
    return world.leaders().stream()
        .flatMap(it -> it.report().stream())
        .flatMap(it -> it.getQueues(0).getHoldingUpdatesList().stream())
        .toList();
  }

  List<String> lastErrors() {
    return world.leaders().stream()
        .flatMap(it -> it.report().stream())
        .map(it -> it.getQueues(0).getLastError())
        .toList();
  }

  /** The shards hear of it one by one. */
  void control(QueueControl.Builder control) {
    for (Shard leader : world.leaders()) {
      QueueControl built = control.setDatabase(DATABASE).build();
      world.within(50, () -> leader.control(built, failure -> {}));
    }
  }

  private long pending() {
    return world.leaders().stream()
        .mapToLong(it -> it.report().map(report -> report.getQueues(0).getPending()).orElse(1L))
        .sum();
  }

  private void step(String ward, List<String> patients, int left) {
    if (left == 0) {
      open--;
      return;
    }
    List<String> taken = patients.stream().map(this::placeOf).toList();
    String patient;
    String place;
    do {
      patient = patients.get(world.random.nextInt(patients.size()));
      String other = patients.get(world.random.nextInt(patients.size()));
      place =
          switch (world.random.nextInt(4)) {
            case 0 -> NOWHERE;
            case 1 ->
                other.equals(patient) || placeOf(other).equals(NOWHERE) ? NOWHERE : WITH + other;
            default -> BED + ward + world.random.nextInt(2);
          };
    } while (!place.equals(placeOf(patient))
        && (place.startsWith(BED) && taken.contains(place)
            || place.equals(NOWHERE) && taken.contains(WITH + patient)));
    move(patient, place, () -> step(ward, patients, left - 1));
  }

  private String placeOf(String patient) {
    List<String> all = places.getOrDefault(patient, List.of(NOWHERE));
    return all.get(all.size() - 1);
  }

  private void move(String patient, String place, Runnable then) {
    String change = "[{\"op\":\"add\",\"path\":\"/at\",\"value\":\"%s\"}]".formatted(place);
    sendUntilSaved(
        Requests.patch("key" + keys++, Requests.part(DATABASE, change))
            .setEntity(patient)
            .setActor(place),
        () -> {
          if (!place.equals(placeOf(patient))) {
            moves.add(patient);
          }
          places.computeIfAbsent(patient, none -> new ArrayList<>()).add(place);
          then.run();
        });
  }

  private void sendUntilSaved(Request.Builder request, Runnable saved) {
    world.sendToLeader(
        request,
        response -> {
          if (response.hasSaved()) {
            saved.run();
          } else {
            world.within(20, () -> sendUntilSaved(request, saved));
          }
        });
  }
}
