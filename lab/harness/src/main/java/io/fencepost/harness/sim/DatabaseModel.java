package io.fencepost.harness.sim;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** A department database: conditional writes, and everything that can go wrong around them. */
final class DatabaseModel {
  private static final int MAX_BATCHES_IN_FLIGHT = 4;
  private static final int MAX_BATCH_WRITES = 2_000;
  private static final int FULL_BATCH_BYTES = 1 << 20;
  private static final long TIME_OUT_MICROS = 800 * World.MILLISECOND;
  private static final long STRANGE_TOKEN = 1L << 52;

  enum Health {
    UP,
    SLOW,
    DOWN,
    /** Offers time out, and some are applied all the same, even afterwards. */
    HANGING,
    /** Each offer meets one of the above. */
    FLAPPING
  }

  private record Offer(int reign, List<Write> writes) {}

  /** What it should come to hold. */
  final Deliveries expected;

  final Rejections rejections = new Rejections();
  final LockedRows lockedRows;
  final ServerHistory server = new ServerHistory();

  ToIntFunction<Write> laneOf = write -> 0;

  /** It goes down once it has committed its next batch. */
  boolean losesNextAnswer;

  private final World world;
  private final Database listing;
  private final KeptMarks marks;
  private final Map<String, Long> tokens = new HashMap<>();
  private final List<Offer> inFlight = new ArrayList<>();
  private final Set<Long> rejected = new HashSet<>();
  private final Set<String> tamperedWith = new HashSet<>();
  private final Set<String> wentBack = new HashSet<>();
  private long tamperedMicros = -1;
  private Health health = Health.UP;
  private boolean picky;

  DatabaseModel(World world, int id, String name) {
    this.world = world;
    listing = Database.newBuilder().setId(id).setName(name).build();
    marks = new KeptMarks(world);
    expected = new Deliveries(name);
    lockedRows = new LockedRows(world, name);
  }

  Database listing() {
    return listing;
  }

  String name() {
    return listing.getName();
  }

  void become(Health next) {
    world.tell(() -> name() + " is " + next);
    health = next;
  }

  /** A picky database rejects about one value in seven, and always the same ones. */
  void setPicky(boolean picky) {
    this.picky = picky;
  }

  /** As if from an old copy: each entity loses up to three updates. */
  void goBackInTime() {
    world.tell(() -> name() + " is restored from an old copy");
    marks.goBackInTime();
    for (String entity : expected.entities()) {
      setToken(entity, expected.appliedToken(entity, (int) world.between(0, 3)));
    }
  }

  Map<String, Long> backUp() {
    return Map.copyOf(tokens);
  }

  /** Back to one moment. */
  void restore(Map<String, Long> backup) {
    world.tell(() -> name() + " is restored from a backup");
    marks.goBackInTime();
    expected.entities().forEach(entity -> setToken(entity, backup.getOrDefault(entity, 0L)));
  }

  ServerHistory.Copy copy() {
    return server.copyWith(backUp());
  }

  /** Data and fence go back together. */
  void goBackTo(ServerHistory.Copy copy) {
    server.goBackTo(copy);
    restore(copy.tokens());
  }

  void loseFenceSince(ServerHistory.Copy copy) {
    expected.lostFence();
    restore(copy.tokens());
  }

  /** With a token that the shard never committed: just above the present one, or far above. */
  void takeStrangersWrite(String entity) {
    world.tell(() -> "a stranger writes " + entity + " in " + name());
    long near = expected.appliedToken(entity, 0) + 1;
    setToken(entity, expected.hasPassedOver(entity, near) ? near : STRANGE_TOKEN);
  }

  /** What an operator does before retrying the parked chains. */
  void repair() {
    world.tell(() -> name() + " is repaired");
    picky = false;
    tamperedMicros = world.nowMicros();
    tamperedWith.forEach(entity -> tokens.put(entity, expected.appliedToken(entity, 0)));
  }

  /** The write of a resync or a decision. */
  Answer takeRepair(Write write) {
    String entity = write.getEntity();
    Rule.ORDER.require(write.getEventsCount() == 0, "a repair of %s runs an event", name());
    Answer answer =
        FenceRule.judge(write, tokenOf(entity), /* hasRow= */ false, /* differs= */ false);
    if (answer.getVerdict() == Answer.Verdict.APPLIED) {
      expected.leapt(entity, tokenOf(entity), write.getToken());
      tamperedWith.add(entity);
      tokens.put(entity, write.getToken());
    }
    return answer;
  }

  long tokenOf(String entity) {
    return tokens.getOrDefault(entity, 0L);
  }

  /** Whether it now has the data of its last update at or before that version. */
  boolean has(String entity, long version) {
    return expected.hasLastUpdate(entity, version, tokenOf(entity));
  }

  /** If so, what it has now says nothing of what it had at some moment since then. */
  boolean wasTamperedWithSince(long micros) {
    return tamperedMicros >= micros;
  }

  boolean gaveCauseFor(ParkedChain chain) {
    return switch (chain.getReason()) {
      case REJECTED -> rejected.contains(chain.getToken());
      case FAILING -> lockedRows.gaveCauseFor(chain);
      case UNDECIDED -> expected.hasLostFence();
      default -> tamperedWith.contains(chain.getEntity());
    };
  }

  boolean wasTamperedWith(String entity) {
    return tamperedWith.contains(entity);
  }

  boolean gaveCauseFor(RestoreAlarm alarm) {
    String entity = alarm.getLost().getEntity();
    return entity.isEmpty() ? !wentBack.isEmpty() : wentBack.contains(entity);
  }

  void offer(Node node, List<Write> writes, Consumer<List<Answer>> done, Consumer<String> failed) {
    Offer offer = new Offer(node.reign(), writes);
    admit(offer, node);
    Health met = health == Health.FLAPPING ? world.pick(List.of(Health.values())) : health;
    long usualMicros = (met == Health.SLOW ? 150 : 2) * World.MILLISECOND;
    Runnable fail = () -> finish(offer, () -> failed.accept("The database is " + met));
    int life = node.life();
    switch (met) {
      case UP, SLOW ->
          world.after(
              world.delay(usualMicros),
              () -> {
                List<Answer> answers = apply(node, writes);
                long backMicros = world.delay(usualMicros);
                if (losesNextAnswer && !writes.isEmpty()) {
                  losesNextAnswer = false;
                  become(Health.DOWN);
                  node.later(backMicros, fail);
                } else if (node.life() == life) {
                  node.later(backMicros, () -> finish(offer, () -> done.accept(answers)));
                }
              });
      case DOWN -> node.later(world.delay(usualMicros), fail);
      case HANGING, FLAPPING -> {
        node.later(TIME_OUT_MICROS, fail);
        applyUnheard(node, writes, world.between(0, 4 * TIME_OUT_MICROS));
      }
    }
  }

  void mark(Node node, MarkChange change, Consumer<List<ShardMark>> done, Consumer<String> failed) {
    Health met = health == Health.FLAPPING ? world.pick(List.of(Health.values())) : health;
    long usualMicros = (met == Health.SLOW ? 50 : 1) * World.MILLISECOND;
    Runnable fail = () -> failed.accept("The database is " + met);
    int life = node.life();
    switch (met) {
      case UP, SLOW ->
          world.after(
              world.delay(usualMicros),
              () -> {
                List<ShardMark> held = marks.change(change);
                if (node.life() == life) {
                  node.later(world.delay(usualMicros), () -> done.accept(held));
                }
              });
      case DOWN -> node.later(world.delay(usualMicros), fail);
      case HANGING, FLAPPING -> {
        node.later(TIME_OUT_MICROS, fail);
        if (world.chance(0.5)) {
          world.after(world.between(0, 2 * TIME_OUT_MICROS), () -> marks.change(change));
        }
      }
    }
  }

  /** It keeps no values, so its rows have only their tokens. */
  void read(
      Node node, List<String> entities, Consumer<List<HeldRow>> done, Consumer<String> failed) {
    if (health != Health.UP && health != Health.SLOW) {
      node.later(TIME_OUT_MICROS, () -> failed.accept("The database does not answer"));
      return;
    }
    List<HeldRow> rows = new ArrayList<>();
    for (String entity : entities) {
      rows.add(
          HeldRow.newBuilder().setEntity(entity).setToken(tokens.getOrDefault(entity, 0L)).build());
    }
    long usualMicros = (health == Health.SLOW ? 150 : 2) * World.MILLISECOND;
    node.later(world.delay(usualMicros), () -> done.accept(rows));
  }

  void epoch(Node node, Consumer<Optional<ServerEpoch>> done, Consumer<String> failed) {
    Optional<ServerEpoch> epoch = server.epoch();
    if (epoch.isEmpty()) {
      done.accept(epoch);
    } else if (health == Health.UP || health == Health.SLOW) {
      node.later(world.delay(2 * World.MILLISECOND), () -> done.accept(epoch));
    } else {
      node.later(TIME_OUT_MICROS, () -> failed.accept("The database does not answer"));
    }
  }

  private void applyUnheard(Node node, List<Write> writes, long afterMicros) {
    if (afterMicros < 2 * TIME_OUT_MICROS) {
      if (afterMicros > TIME_OUT_MICROS) {
        world.saw(Sighting.APPLIED_AFTER_TIME_OUT);
      }
      world.after(afterMicros, () -> apply(node, writes));
    }
  }

  private void admit(Offer offer, Node node) {
    long reign = node.reignInLog();
    offer
        .writes()
        .forEach(it -> expected.checkCommitted(it, rejections.isGivenUp(it, node), reign));
    if (!node.shard().lineage().isBlank()) {
      offer.writes().forEach(it -> marks.checkCovers(it, expected.logSizeWith(it)));
    }
    if (!node.wasSupportedSince(world.nowMicros())) {
      world.saw(Sighting.DELIVERY_BY_DEPOSED_LEADER);
    }
    Set<String> entities = new HashSet<>();
    long bytes = 0;
    for (Write write : offer.writes()) {
      Rule.BOUNDS.require(bytes < FULL_BATCH_BYTES, "a batch for %s has too many bytes", name());
      entities.add(write.getEntity());
      bytes += write.getValue().size();
    }
    Rule.BOUNDS.require(offer.writes().size() <= MAX_BATCH_WRITES, "a batch is too long");
    if (bytes >= FULL_BATCH_BYTES || offer.writes().size() == MAX_BATCH_WRITES) {
      world.saw(Sighting.BATCH_FULL);
    }
    int batches = 1;
    for (Offer other : inFlight) {
      if (other.reign() == offer.reign()) {
        batches++;
        boolean overlaps = other.writes().stream().anyMatch(w -> entities.contains(w.getEntity()));
        Rule.ORDER.require(!overlaps, "two batches for %s share an entity", name());
      }
    }
    Rule.BOUNDS.require(batches <= MAX_BATCHES_IN_FLIGHT, "%d batches are in flight", batches);
    inFlight.add(offer);
  }

  private void finish(Offer offer, Runnable callback) {
    int place = inFlight.indexOf(offer);
    inFlight.remove(place);
    if (place > 0 && inFlight.get(place - 1).reign() == offer.reign()) {
      world.saw(Sighting.BATCH_OVERTOOK_ANOTHER);
    }
    callback.run();
  }

  private List<Answer> apply(Node node, List<Write> writes) {
    List<Answer> answers = new ArrayList<>();
    Set<String> stopped = new HashSet<>();
    for (Write write : writes) {
      Answer.Verdict verdict =
          stopped.contains(write.getEntity())
              ? Answer.Verdict.VERDICT_UNSPECIFIED
              : consider(write);
      if (verdict == Answer.Verdict.FAILED || verdict == Answer.Verdict.VERDICT_UNSPECIFIED) {
        stopped.add(write.getEntity());
      }
      long token = tokens.getOrDefault(write.getEntity(), 0L);
      int lane = laneOf.applyAsInt(write);
      answers.add(Answer.newBuilder().setVerdict(verdict).setToken(token).setLane(lane).build());
      world.tell(
          () ->
              "%s -> %s: %s %d after %d is %s, at %d"
                  .formatted(
                      node,
                      name(),
                      write.getEntity(),
                      write.getToken(),
                      write.getPrevious(),
                      verdict,
                      token));
    }
    return answers;
  }

  private Answer.Verdict consider(Write write) {
    long held = tokens.getOrDefault(write.getEntity(), 0L);
    if (write.getToken() <= held) {
      world.saw(Sighting.ANSWER_STALE);
      rejections.foundStale(write);
      return Answer.Verdict.STALE;
    }
    if (write.getPrevious() != held) {
      world.saw(Sighting.ANSWER_GAP);
      return Answer.Verdict.GAP;
    }
    if (server.leavesUndecided(write)) {
      return Answer.Verdict.UNDECIDED;
    }
    if (lockedRows.block(write)) {
      return lockedRows.verdictOn(write);
    }
    if (picky && isDistasteful(write)) {
      rejected.add(write.getToken());
      return Answer.Verdict.REJECTED;
    }
    if (write.getToken() <= expected.appliedToken(write.getEntity(), 0)) {
      tamperedMicros = world.nowMicros(); // A late batch brings back what a restore took.
    }
    tokens.put(write.getEntity(), write.getToken());
    server.applied(write);
    expected.applied(write, tamperedWith.contains(write.getEntity()));
    return Answer.Verdict.APPLIED;
  }

  private static boolean isDistasteful(Write write) {
    return write.getKind() == Write.Kind.UPDATE && Values.countOf(write.getValue()) % 7 == 3
        || write.getEventsList().stream().anyMatch(it -> Values.countOf(it.getValue()) % 7 == 3);
  }

  private void setToken(String entity, long token) {
    if (token < expected.appliedToken(entity, 0)) {
      wentBack.add(entity);
    }
    if (token != tokens.getOrDefault(entity, 0L)) {
      tamperedWith.add(entity);
      tamperedMicros = world.nowMicros();
      tokens.put(entity, token);
    }
  }
}
