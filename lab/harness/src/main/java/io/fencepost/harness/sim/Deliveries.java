package io.fencepost.harness.sim;

import static java.util.Objects.requireNonNull;

import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Resumption;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The committed updates for one database, and how far the database has come with them. */
final class Deliveries {
  /** Committed updates that the database has never applied. */
  record Lag(long entries, long valueBytes, long oldestLogMillis) {}

  private record Due(Write write, Chain chain, int place, int logSize, long logMillis, long reign) {
    boolean isBeforeDecision() {
      return write.getToken() < chain.decision;
    }

    boolean isApplied() {
      return place < chain.applied;
    }
  }

  /** Two shards may use the same token. */
  private record Name(String entity, long token) {}

  private static final class Chain {
    final List<Long> tokens = new ArrayList<>();

    /** The updates whose token the database took, or went past, without their data. */
    final Set<Long> missed = new HashSet<>();

    /** The parts that a repair has left to restore their row. */
    final Set<Long> restoring = new HashSet<>();

    /** The token of the latest decision, which makes the parts before it void. */
    long decision;

    int applied;
    boolean hasValue;

    /** The token of the last of its first so many updates. */
    long tokenAfter(int updates) {
      return updates <= 0 ? 0 : tokens.get(updates - 1);
    }
  }

  private final String database;
  private final Map<String, Chain> chains = new LinkedHashMap<>();
  private final Map<Name, Due> byName = new HashMap<>();
  private final List<Due> inLogOrder = new ArrayList<>();
  private int firstUnapplied;
  private boolean wasRewound;
  private boolean hasLostFence;

  Deliveries(String database) {
    this.database = database;
  }

  /** The update is in the log's last entry, which brought the log to that size. */
  void add(String entity, long token, StepPart part, int logSize, long logMillis, long reign) {
    Chain chain = chains.computeIfAbsent(entity, first -> new Chain());
    Write.Builder write =
        Write.newBuilder()
            .setEntity(entity)
            .setToken(token)
            .setPrevious(chain.tokenAfter(chain.tokens.size()))
            .setFirst(!chain.hasValue)
            .setValue(part.getValue())
            .setKind(part.getKeepsValue() ? Write.Kind.TOKEN_ONLY : Write.Kind.UPDATE)
            .addAllEvents(part.getEventsList());
    if (part.hasKey()) {
      write.setKey(part.getKey());
    }
    Due due = new Due(write.build(), chain, chain.tokens.size(), logSize, logMillis, reign);
    chain.tokens.add(token);
    chain.hasValue = part.getKeepsValue() ? chain.hasValue : !part.getValue().isEmpty();
    byName.put(new Name(entity, token), due);
    inLogOrder.add(due);
  }

  void checkCommitted(Write write, boolean givenUp, long reign) {
    checkCauses(write, dueFor(write), reign);
    Write due = dueFor(write).write();
    if (dueFor(write).isBeforeDecision()) {
      checkPassedOver(write, due);
      return;
    }
    Rule.ORDER.require(
        write.toBuilder()
            .clearCouldBeOrdered()
            .clearMayBeRepeat()
            .clearMayRunAgain()
            .clearAfterRewind()
            .clearFollows()
            .clearFenceWentBack()
            .clearAlsoRestores()
            .clearDecision()
            .clearCanWait()
            .clearTimeMs()
            .clearAuthor()
            .build()
            .equals(
                givenUp
                    ? due.toBuilder()
                        .clearValue()
                        .clearEvents()
                        .setKind(Write.Kind.TOKEN_ONLY)
                        .build()
                    : due),
        "%s was offered update %d with the wrong value or predecessor",
        database,
        write.getToken());
  }

  /** No simulated shard lends its updates. */
  private void checkCauses(Write write, Due due, long reign) {
    boolean isDecision = write.getToken() == due.chain().decision;
    boolean hasEvents = write.getEventsCount() > 0;
    boolean bringsDecision =
        isDecision ? !hasEvents : due.isBeforeDecision() && hasValueOfDecision(write);
    boolean mayRestore = isDecision ? hasEvents : due.chain().restoring.contains(write.getToken());
    requireCause("decision", write, write.getDecision() == bringsDecision);
    requireCause("also_restores", write, !write.getAlsoRestores() || mayRestore);
    requireCause("may_be_repeat", write, write.getMayBeRepeat() == (due.reign() < reign));
    requireCause("may_run_again", write, !write.getMayRunAgain() || wasRewound);
    requireCause("after_rewind", write, write.getAfterRewind() == 0 || wasRewound);
    requireCause("fence_went_back", write, !write.getFenceWentBack() || hasLostFence);
  }

  private void requireCause(String field, Write write, boolean isRight) {
    Rule.ORDER.require(
        isRight, "%s was offered update %d with the wrong %s", database, write.getToken(), field);
  }

  private void checkPassedOver(Write write, Write due) {
    Rule.ORDER.require(
        write.getEventsList().equals(due.getEventsList())
            && write.getPrevious() == due.getPrevious()
            && (dueFor(write).isApplied()
                || write.getKind() == Write.Kind.TOKEN_ONLY
                || hasValueOfDecision(write)),
        "%s was offered update %d without its events or its predecessor, or with a part that is void",
        database,
        write.getToken());
  }

  private boolean hasValueOfDecision(Write write) {
    Due decision = dueFor(write.toBuilder().setToken(dueFor(write).chain().decision).build());
    return write.getValue().equals(decision.write().getValue());
  }

  void rewound() {
    wasRewound = true;
  }

  void lostFence() {
    hasLostFence = true;
  }

  boolean hasLostFence() {
    return hasLostFence;
  }

  void decided(String entity, long token) {
    requireNonNull(chains.get(entity)).decision = token;
  }

  void resumed(Resumption note) {
    if (note.getManner() == Resumption.Manner.RESTORES) {
      requireNonNull(chains.get(note.getEntity())).restoring.add(note.getPart());
    }
  }

  int logSizeWith(Write write) {
    return dueFor(write).logSize();
  }

  /** Only a database that went back in time may apply an update again. */
  void applied(Write write, boolean mayRepeat) {
    Due due = dueFor(write);
    boolean isVoid = due.isBeforeDecision() && due.write().getKind() == Write.Kind.UPDATE;
    if (isVoid || write.getKind() == Write.Kind.TOKEN_ONLY && write.getEventsCount() == 0) {
      due.chain().missed.add(write.getToken());
    } else {
      due.chain().missed.remove(write.getToken());
    }
    if (!mayRepeat || !due.isApplied()) {
      Rule.ORDER.require(
          due.place() == due.chain().applied++,
          "%s applied update %d twice or out of turn",
          database,
          write.getToken());
    }
  }

  /** A repair takes the database from one token to another, with no update but a decision. */
  void leapt(String entity, long from, long to) {
    Chain chain = requireNonNull(chains.get(entity));
    long brought = chain.decision > chain.tokenAfter(chain.applied) ? chain.decision : 0;
    chain.tokens.stream()
        .filter(token -> from < token && token <= to && token != brought)
        .forEach(chain.missed::add);
    chain.applied = chain.tokens.indexOf(to) + 1;
  }

  /** Whether a database with that token has the data of its last update at or before a version. */
  boolean hasLastUpdate(String entity, long version, long held) {
    Chain chain = chains.getOrDefault(entity, new Chain());
    long last = chain.tokens.stream().filter(it -> it <= version).reduce(0L, Math::max);
    return last <= held && !chain.missed.contains(last);
  }

  Set<String> entities() {
    return chains.keySet();
  }

  /** The entity's token as it was so many applied updates ago. */
  long appliedToken(String entity, int updatesAgo) {
    Chain chain = chains.get(entity);
    return chain == null ? 0 : chain.tokenAfter(chain.applied - updatesAgo);
  }

  /** Whether the entity's chain has gone beyond that token without using it. */
  boolean hasPassedOver(String entity, long token) {
    Chain chain = chains.get(entity);
    return chain != null
        && chain.tokenAfter(chain.tokens.size()) > token
        && !chain.tokens.contains(token);
  }

  /** Whether it has applied all of the entity's committed updates up to that version. */
  boolean hasAppliedThrough(String entity, long version) {
    Chain chain = chains.get(entity);
    return chain == null
        || chain.applied == chain.tokens.size()
        || chain.tokens.get(chain.applied) > version;
  }

  List<String> laggingEntities() {
    return chains.entrySet().stream()
        .filter(chain -> chain.getValue().applied < chain.getValue().tokens.size())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Among what that replica has replayed and still owns. */
  Lag lagWithin(Node node) {
    HashRange range = node.shard().range();
    while (firstUnapplied < inLogOrder.size() && inLogOrder.get(firstUnapplied).isApplied()) {
      firstUnapplied++;
    }
    long entries = 0;
    long bytes = 0;
    long oldestMillis = Long.MAX_VALUE;
    for (Due due : inLogOrder.subList(firstUnapplied, inLogOrder.size())) {
      if (due.logSize() <= node.replayed()
          && !due.isApplied()
          && KeyHash.contains(range, KeyHash.of(due.write().getEntity()))) {
        entries++;
        bytes += due.write().getValue().size();
        oldestMillis = Math.min(oldestMillis, due.logMillis());
      }
    }
    return new Lag(entries, bytes, oldestMillis);
  }

  private Due dueFor(Write write) {
    Due due = byName.get(new Name(write.getEntity(), write.getToken()));
    if (due == null) {
      throw Rule.DURABLE.broken(
          "%s was offered update %d, which is not committed", database, write.getToken());
    }
    return due;
  }
}
