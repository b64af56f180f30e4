package io.fencepost.node.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.QueryParams;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.http.Problem;
import io.fencepost.node.routing.Router;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.KeysPage;
import io.fencepost.protocol.ListKeysRequest;
import io.fencepost.protocol.ListedKey;
import io.fencepost.protocol.ListingGrpc;
import io.fencepost.protocol.RecordCursor;
import io.fencepost.protocol.Sender;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One answer to {@code GET /v1/entities}. It goes through the keys' hashes, from leader to leader,
 * so a split or an election between two pages neither repeats nor skips a key.
 */
final class EntityList {
  private static final Set<String> PARAMETERS = Set.of("prefix", "after", "limit");
  private static final int USUAL_LIMIT = 100;
  private static final int HIGHEST_LIMIT = 1_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  /** It asks for no more after this long, since a rare prefix takes a look at every record. */
  private static final Duration ENOUGH = Duration.ofSeconds(1);

  private final Router router;
  private final ListKeysRequest.Builder next;
  private final List<ListedKey> found = new ArrayList<>();
  private final Stopwatch sinceAsked = Stopwatch.createStarted();

  private EntityList(Router router, ListKeysRequest.Builder first) {
    this.router = router;
    next = first;
  }

  static HttpResponse serve(Host host, ServiceRequestContext context) {
    ListKeysRequest.Builder first = parse(context.queryParams());
    if (!Ticket.of(context).tryAdd(0, /* mayWait= */ true)) {
      throw Problem.of(Admission.BUSY);
    }
    Router router = host.router().orElseThrow(() -> Problem.of(Code.NO_QUORUM, Host.NOT_A_MEMBER));
    Sender sender = Senders.of(context);
    if (sender != null) {
      first.setSender(sender);
    }
    host.accessLog()
        .noteCall(
            first.getSender().getName(), context.remoteAddress(), "list", /* isAllowed= */ true);
    return HttpResponse.of(new EntityList(router, first).ask(/* hasAdvanced= */ false));
  }

  private CompletableFuture<HttpResponse> ask(boolean hasAdvanced) {
    String leader = router.ownerOf(next.getFrom().getHash()).getNode();
    return router
        .call(leader, ListingGrpc.getPageMethod(), next.build(), TIMEOUT)
        .handle((page, failure) -> page != null ? goOn(page) : stop(failure, hasAdvanced))
        .thenCompose(answer -> answer);
  }

  private CompletableFuture<HttpResponse> goOn(KeysPage page) {
    if (!page.getImporting().isEmpty()) {
      throw Problem.of(
          Code.BUSY,
          "'%s' is being imported, so a listing would lack some of its entities. Try again once that has ended."
              .formatted(page.getImporting()));
    }
    found.addAll(page.getKeysList());
    next.setFrom(page.getNext()).setLimit(next.getLimit() - page.getKeysCount());
    return isAtEnd() || next.getLimit() == 0 || sinceAsked.elapsed().compareTo(ENOUGH) > 0
        ? CompletableFuture.completedFuture(render())
        : ask(/* hasAdvanced= */ true);
  }

  private CompletableFuture<HttpResponse> stop(Throwable failure, boolean hasAdvanced) {
    if (hasAdvanced) {
      return CompletableFuture.completedFuture(render());
    }
    throw Status.fromThrowable(failure).getCode() == Status.Code.RESOURCE_EXHAUSTED
        ? Problem.of(Code.BUSY, "Other listings are under way. Try again.")
        : Problem.of(Code.NO_QUORUM, "No leader answered for the next keys. Try again.");
  }

  private boolean isAtEnd() {
    return next.getFrom().getHash() >= KeyHash.SPACE;
  }

  private HttpResponse render() {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    ArrayNode entities = body.putArray("entities");
    found.forEach(
        it -> entities.addObject().put("key", it.getKey()).put("version", it.getVersion()));
    String cursor =
        Base64.getUrlEncoder().withoutPadding().encodeToString(next.getFrom().toByteArray());
    body.put("next", isAtEnd() ? null : cursor);
    return HttpResponse.of(HttpStatus.OK, MediaType.JSON, body + "\n");
  }

  private static ListKeysRequest.Builder parse(QueryParams query) {
    if (!PARAMETERS.containsAll(query.names()) || query.names().size() < query.size()) {
      throw Problem.of(Code.INVALID, "The parameters here are prefix, after and limit, each once.");
    }
    String given = query.get("limit", "");
    Integer limit = given.isEmpty() ? Integer.valueOf(USUAL_LIMIT) : Ints.tryParse(given);
    if (limit == null || limit < 1 || limit > HIGHEST_LIMIT) {
      throw Problem.of(Code.INVALID, "limit must be from 1 to %d.".formatted(HIGHEST_LIMIT));
    }
    RecordCursor from = cursorIn(query.get("after", ""));
    if (from == null || from.getHash() < 0 || from.getHash() >= KeyHash.SPACE) {
      throw Problem.of(Code.INVALID, "after takes the \"next\" of the page before, and no key.");
    }
    return ListKeysRequest.newBuilder()
        .setPrefix(query.get("prefix", ""))
        .setLimit(limit)
        .setFrom(from);
  }

  private static @Nullable RecordCursor cursorIn(String text) {
    try {
      RecordCursor cursor = RecordCursor.parseFrom(Base64.getUrlDecoder().decode(text));
      return cursor.getUnknownFields().asMap().isEmpty() ? cursor : null;
    } catch (IllegalArgumentException | InvalidProtocolBufferException malformed) {
      return null;
    }
  }
}
