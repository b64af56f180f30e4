package io.fencepost.core.request;

import com.google.common.base.Ascii;
import io.fencepost.protocol.Author;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.RowWait;
import io.fencepost.protocol.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A request that has passed {@link RequestCheck}, and whom to answer.
 *
 * @param digest sums up a commit's or a patch's content; 0 for other requests
 * @param flaw why a commit must be refused if its grant is still open
 * @param unseen the importing databases whose rows of the entity this request goes ahead without
 */
public record Call(
    Request request, Caller caller, long digest, @Nullable Failure flaw, List<Database> unseen) {
  private static final int LONGEST_NAME = 120;

  /** Does the hashing and parsing, so call it before the request reaches the shard's thread. */
  public static Call of(Request request, Caller caller) {
    Failure flaw = RequestCheck.repeatedNameIn(request.getCommit());
    return new Call(request, caller, Digest.CURRENT.of(request), flaw, List.of());
  }

  /** The same, without parsing again what the check has parsed. */
  public static Call of(Request request, Caller caller, RequestCheck.Verdict passed) {
    return new Call(request, caller, Digest.CURRENT.of(request), passed.flaw(), List.of());
  }

  /** Names whoever asked, for status. */
  public String origin() {
    return request.getPassedOnFor().isEmpty()
        ? caller.name()
        : Ascii.truncate(request.getPassedOnFor(), LONGEST_NAME, "") + " via " + caller.name();
  }

  /** The step, with the names of whoever has sent this write, if it has any. */
  public Step signed(Step step) {
    String name = request.getSender().getName();
    return name.isEmpty() && request.getActor().isEmpty()
        ? step
        : step.toBuilder()
            .setAuthor(Author.newBuilder().setCaller(name).setActor(request.getActor()))
            .build();
  }

  public Call without(List<Database> databases) {
    return new Call(request, caller, digest, flaw, databases);
  }

  /** These replace the waits that it came with. */
  public Call after(List<RowWait> waits) {
    if (waits.equals(request.getRowWaitsList())) {
      return this;
    }
    Request waited = request.toBuilder().clearRowWaits().addAllRowWaits(waits).build();
    return new Call(waited, caller, digest, flaw, unseen);
  }

  /**
   * The names of the parts that its answer cannot show. A record that has the current part knows
   * it, whenever it came by it.
   */
  public List<String> unknownParts(Predicate<Database> hasCurrentPart) {
    return unseen.isEmpty()
        ? List.of()
        : unseen.stream().filter(hasCurrentPart.negate()).map(Database::getName).toList();
  }

  /** All that it takes to answer a write from its receipt, or to refuse it. */
  public Call withoutParts() {
    Request.Builder bare = request.toBuilder().clearThenWaitsFor();
    if (request.hasCommit()) {
      bare.getCommitBuilder().clearUpdates();
    } else if (request.hasPatch()) {
      bare.getPatchBuilder().clearParts().clearEvents();
    }
    return new Call(bare.build(), caller, digest, flaw, unseen);
  }

  /** Those that a patch has parts or events for. One may come more than once. */
  public List<String> patchedDatabases() {
    List<String> databases = new ArrayList<>();
    request.getPatch().getPartsList().forEach(part -> databases.add(part.getDatabase()));
    request.getPatch().getEventsList().forEach(event -> databases.add(event.getDatabase()));
    return databases;
  }

  /** What keeping it costs, roughly. */
  public int bytes() {
    return request.getSerializedSize();
  }

  public String entity() {
    return request.getEntity();
  }

  public void answer(Response.Builder response) {
    caller.answer(response.setId(request.getId()).build());
  }

  /** A caller who is sent to another leader takes along how long it has waited for rows. */
  public void fail(Failure failure) {
    Response.Builder response = Response.newBuilder().setFailure(failure);
    if (failure.getCode() == Code.NOT_LEADER) {
      response.getFailureBuilder().addAllRowWaits(request.getRowWaitsList());
    }
    answer(response);
  }
}
