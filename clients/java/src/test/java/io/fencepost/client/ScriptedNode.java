package io.fencepost.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Request.OperationCase;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.ShardLeader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The far end of one link. It answers as a test tells it to, in orders no real node can be made to.
 */
final class ScriptedNode implements Transport.Stream {
  static final long VERSION = 7;

  private final String name;
  private final ManualLoop loop;
  private final Deque<Request> received = new ArrayDeque<>();
  private Transport.@Nullable Listener listener;
  private ClusterMap map;
  private boolean frozen;
  private int chartersSent;

  ScriptedNode(String name, ManualLoop loop, ClusterMap map) {
    this.name = name;
    this.loop = loop;
    this.map = map;
  }

  String address() {
    return name + ":7400";
  }

  ShardLeader leading(long term) {
    return ShardLeader.newBuilder().setShard(1).setNode(name).setTerm(term).build();
  }

  Transport.Stream accept(Transport.Listener listener) {
    this.listener = listener;
    return this;
  }

  void believes(ShardLeader leader) {
    map = map.toBuilder().clearLeaders().addLeaders(leader).build();
  }

  void belongsTo(String clusterId) {
    map = map.toBuilder().setCharter(map.getCharter().toBuilder().setClusterId(clusterId)).build();
  }

  void wasFoundedAs(long foundingId) {
    map =
        map.toBuilder().setCharter(map.getCharter().toBuilder().setFoundingId(foundingId)).build();
  }

  void drewLateId(long id) {
    Charter old = map.getCharter();
    adopt(old.toBuilder().setLateFoundingId(id).setVersion(old.getVersion() + 1).build());
  }

  void hasLogTime(long millis) {
    map = map.toBuilder().putLogTimesMs(1, millis).build();
  }

  void adopt(Charter charter) {
    map = map.toBuilder().setCharter(charter).build();
  }

  void announceMembers() {
    Objects.requireNonNull(listener).described(briefMap().toBuilder().clearLeaders().build());
  }

  int chartersSent() {
    return chartersSent;
  }

  boolean isConnected() {
    return listener != null;
  }

  int patienceWithGreeting() {
    return Objects.requireNonNull(listener).patience();
  }

  private ClusterMap briefMap() {
    return map.toBuilder()
        .clearCharter()
        .setClusterId(map.getCharter().getClusterId())
        .setFoundingId(map.getCharter().getFoundingId())
        .setLateFoundingId(map.getCharter().getLateFoundingId())
        .setCharterVersion(map.getCharter().getVersion())
        .build();
  }

  void thaw() {
    frozen = false;
  }

  void freeze() {
    frozen = true;
  }

  /** Takes the oldest request, which must be of this kind. */
  Request expect(OperationCase kind) {
    loop.runDueTasks();
    assertThat(received).as("requests at %s", name).isNotEmpty();
    assertThat(received.getFirst().getOperationCase()).isEqualTo(kind);
    return received.removeFirst();
  }

  void expectNothing() {
    assertThat(takeAll()).as("requests at %s", name).isEmpty();
  }

  List<Request> takeAll() {
    loop.runDueTasks();
    List<Request> all = List.copyOf(received);
    received.clear();
    return all;
  }

  void answer(Request request, Response.Builder response) {
    Objects.requireNonNull(listener).received(response.setId(request.getId()).build());
    loop.runDueTasks();
  }

  /** Grants an empty record at {@link #VERSION}. */
  void grant(Request lock, long token, int tokens) {
    grant(lock, token, tokens, VERSION);
  }

  void grant(Request lock, long token, int tokens, long version) {
    Granted.Builder granted =
        Granted.newBuilder()
            .setToken(token)
            .setTokens(tokens)
            .setLeaseMs(lock.getLock().getLeaseMs());
    granted.getRecordBuilder().setVersion(version);
    answer(lock, Response.newBuilder().setGranted(granted));
  }

  /** Of an empty record at {@link #VERSION}. */
  void preview(Request lock, long token) {
    Granted.Builder preview =
        Granted.newBuilder().setToken(token).setTokens(1).setLeaseMs(lock.getLock().getLeaseMs());
    preview.setPreview(true).getRecordBuilder().setVersion(VERSION);
    answer(lock, Response.newBuilder().setGranted(preview));
  }

  void grantNext(long token) {
    grant(expect(OperationCase.LOCK), token, 64);
  }

  void save(Request write) {
    answer(write, Response.newBuilder().setSaved(Saved.getDefaultInstance()));
  }

  void read(Request read) {
    read(read, 0);
  }

  void read(Request read, long version) {
    Response.Builder answer = Response.newBuilder();
    answer.getRecordBuilder().setVersion(version);
    answer(read, answer);
  }

  void failCopy(Request request, Code code) {
    fail(request, Failure.newBuilder().setCode(code));
  }

  void refuseForGood(Request request, Code code) {
    fail(request, Failure.newBuilder().setCode(code).setSettled(true));
  }

  void redirect(Request request, ShardLeader hint) {
    fail(request, Failure.newBuilder().setCode(Code.NOT_LEADER).setLeader(hint));
  }

  void announceLeading(long term) {
    announce(leading(term));
  }

  void announce(ShardLeader claim) {
    answer(Request.getDefaultInstance(), Response.newBuilder().setLeaderChanged(claim));
  }

  void breakStream() {
    breakStream("reset");
  }

  void breakStream(String reason) {
    Objects.requireNonNull(listener).broken(reason);
    loop.runDueTasks();
  }

  void refuseAsOverloaded(Request request) {
    fail(request, Failure.newBuilder().setCode(Code.BUSY).setOverloaded(true));
  }

  private void fail(Request request, Failure.Builder failure) {
    answer(request, Response.newBuilder().setFailure(failure));
  }

  @Override
  public void send(Request request) {
    received.add(request);
  }

  @Override
  public void describe(DescribeRequest request) {
    loop.execute(
        () -> {
          if (listener != null && !frozen) {
            boolean known =
                request.hasKnownVersion()
                    && request.getKnownVersion() >= map.getCharter().getVersion();
            chartersSent += known ? 0 : 1;
            listener.described(known ? briefMap() : map);
          }
        });
  }

  @Override
  public void close() {
    listener = null;
  }
}
