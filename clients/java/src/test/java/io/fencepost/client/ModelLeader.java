package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * One entity's lock and versions behind a scripted node, as the wire promises them. Each request
 * and each answer waits until the test lets it pass, so any delay can happen.
 */
final class ModelLeader {
  /** A part for this database is refused before the token is looked at, as bad JSON is. */
  static final String BAD_DATABASE = "nonsense";

  private static final int TOKENS = 4;

  /** Every version that was ever the latest, in order. */
  final List<Long> versions = new ArrayList<>(List.of(0L));

  private final ScriptedNode node;
  private final @Nullable Random previews;
  private final Deque<Request> requests = new ArrayDeque<>();
  private final Deque<Request> waiters = new ArrayDeque<>();
  private final List<Runnable> answers = new ArrayList<>();
  private long nextToken = 1;
  private long grantedToken;

  /** The version of a rival's write that is accepted and not yet durable, or 0. */
  private long accepted;

  /**
   * @param previews chooses what each preview shows. Null for a leader that only grants
   */
  ModelLeader(ScriptedNode node, @Nullable Random previews) {
    this.previews = previews;
    this.node = node;
  }

  long latest() {
    return versions.get(versions.size() - 1);
  }

  void takeRequest() {
    requests.addAll(node.takeAll());
    Request request = requests.poll();
    if (request != null) {
      serve(request);
    }
    if (grantedToken == 0 && !waiters.isEmpty()) {
      grant(waiters.remove());
    }
  }

  void deliverAnAnswer(Random random) {
    if (!answers.isEmpty()) {
      answers.remove(random.nextInt(answers.size())).run();
    }
  }

  /** The lease ends, if there is one, and another client's update is saved. */
  void letARivalWrite() {
    grantedToken = 0;
    saveAccepted();
    versions.add(nextToken++);
  }

  private void serve(Request request) {
    switch (request.getOperationCase()) {
      case LOCK -> waiters.add(request);
      case COMMIT -> commit(request);
      case READ -> {
        long version = latest();
        answers.add(() -> node.read(request, version));
      }
      case RELEASE -> {
        if (request.getRelease().getToken() == grantedToken) {
          grantedToken = 0;
        }
      }
      // A Cancel may come too late, and a renewal's answer may never come.
      default -> {}
    }
  }

  private void grant(Request lock) {
    saveAccepted();
    boolean isPreview = previews != null && lock.getLock().getAhead();
    long shown = previews != null && isPreview ? versionToPreview(previews) : latest();
    Granted.Builder granted =
        Granted.newBuilder().setToken(nextToken).setTokens(TOKENS).setLeaseMs(2_000);
    granted.setPreview(isPreview).getRecordBuilder().setVersion(shown);
    // Any other is a deposed leader's, and its commit is fenced.
    grantedToken = shown == Math.max(latest(), accepted) ? nextToken : 0;
    nextToken += TOKENS;
    answer(lock, Response.newBuilder().setGranted(granted));
  }

  /** One that is stale, never saved, not yet durable, or the latest. */
  private long versionToPreview(Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> versions.get(random.nextInt(versions.size()));
      case 1 -> nextToken++;
      case 2 -> accepted = nextToken++;
      default -> latest();
    };
  }

  private void saveAccepted() {
    if (accepted != 0) {
      versions.add(accepted);
      accepted = 0;
    }
  }

  private void commit(Request request) {
    Commit commit = request.getCommit();
    if (commit.getUpdatesList().stream()
        .anyMatch(update -> update.getParts(0).getDatabase().equals(BAD_DATABASE))) {
      refuse(request, Failure.newBuilder().setCode(Code.INVALID));
    } else if (commit.getToken() != grantedToken) {
      refuse(request, Failure.newBuilder().setCode(Code.FENCED).setSettled(true));
    } else {
      saveAccepted();
      for (int i = 0; i < commit.getUpdatesCount(); i++) {
        versions.add(grantedToken + i);
      }
      grantedToken = 0;
      answer(request, Response.newBuilder().setSaved(Saved.newBuilder().setVersion(latest())));
    }
  }

  private void refuse(Request request, Failure.Builder failure) {
    answer(request, Response.newBuilder().setFailure(failure));
  }

  private void answer(Request request, Response.Builder response) {
    answers.add(() -> node.answer(request, response));
  }
}
