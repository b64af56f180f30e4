package io.fencepost.node.api;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import io.fencepost.core.Shard;
import io.fencepost.core.base.Failures;
import io.fencepost.node.shard.Shards;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRows;
import io.fencepost.protocol.HighestToken;
import io.fencepost.protocol.HighestTokenRequest;
import io.fencepost.protocol.ImportGrpc;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.ListRowsRequest;
import io.fencepost.protocol.ShardMark;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.RowSource;
import io.fencepost.targets.Target;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What {@code fencepost import} asks of this node. What is UNAVAILABLE may be tried again. */
final class ImportService extends ImportGrpc.ImportImplBase {
  static final int PAGE_ROWS = 4_096;

  /** A page still reaches the next landmark if some rows have been inserted before it. */
  private static final int ROWS_BETWEEN_LANDMARKS = PAGE_ROWS - 256;

  private static final int LANDMARKS_AT_ONCE = 4;

  private static final HeldRow WITHOUT_KEY =
      HeldRow.newBuilder()
          .setEntity("NULL")
          .setUnfit("At least one row's key is NULL, and so names no entity. Give each a key.")
          .build();

  private final Host host;

  ImportService(Host host) {
    this.host = host;
  }

  @Override
  public void listRows(ListRowsRequest request, StreamObserver<HeldRows> observer) {
    AdminService.reply(
        observer,
        pageOf(targetOf(request.getDatabase()), request)
            .handle(
                (rows, failure) -> {
                  if (failure != null) {
                    String why = Throwables.getRootCause(failure).getMessage();
                    throw unavailable("The database's rows could not be listed (" + why + ").");
                  }
                  return HeldRows.newBuilder().addAllRows(rows).build();
                }));
  }

  /** A ready-made table's first page begins after the empty key, but its row must be reported. */
  private static CompletableFuture<List<HeldRow>> pageOf(Target target, ListRowsRequest request) {
    Database database = request.getDatabase();
    RowSource source = request.getAsOnlooker() ? target.onlooker() : target;
    if (request.getWithoutKey()) {
      return target.hasRowWithoutKey().thenApply(has -> has ? List.of(WITHOUT_KEY) : List.of());
    }
    if (request.getLandmarks()) {
      return target
          .landmarks(request.getAfter(), ROWS_BETWEEN_LANDMARKS, LANDMARKS_AT_ONCE)
          .thenApply(
              keys -> keys.stream().map(it -> HeldRow.newBuilder().setEntity(it).build()).toList())
          .exceptionally(unavailable -> List.of());
    }
    if (request.getTokens()) {
      return source.tokens(request.getAfter(), PAGE_ROWS);
    }
    if (request.getOwnKeys()) {
      return target
          .ownKeys(request.getAfter(), PAGE_ROWS)
          .thenCompose(keys -> source.read(keys, /* withValues= */ false));
    }
    if (!request.getAfter().isEmpty()
        || !DatabaseSpec.isJdbc(database.getAddress())
        || database.getJdbc().getWayCase() != JdbcOptions.WayCase.WAY_NOT_SET) {
      return source.page(request.getAfter(), PAGE_ROWS, /* withValues= */ false);
    }
    return source
        .page("", PAGE_ROWS - 1, /* withValues= */ false)
        .thenCompose(
            rows ->
                source
                    .read(List.of(""), /* withValues= */ true)
                    .thenApply(found -> withNameless(found.get(0), rows)));
  }

  private static List<HeldRow> withNameless(HeldRow nameless, List<HeldRow> rows) {
    if (nameless.getToken() == 0 && nameless.getValue().isEmpty()) {
      return rows;
    }
    // The page after that key would be the first one again.
    checkState(!rows.isEmpty(), "A key is empty, and so names no entity. Correct that row.");
    return Stream.concat(Stream.of(HeldRow.getDefaultInstance()), rows.stream()).toList();
  }

  @Override
  public void adopt(AdoptRequest request, StreamObserver<AdoptResponse> observer) {
    if (request.getEntitiesCount() > PAGE_ROWS) {
      throw Status.INVALID_ARGUMENT
          .withDescription("Name at most " + PAGE_ROWS + " entities.")
          .asRuntimeException();
    }
    CompletableFuture<AdoptResponse> answer = new CompletableFuture<>();
    shards()
        .adoptRows(
            request, answer::complete, failure -> answer.completeExceptionally(statusOf(failure)));
    AdminService.reply(observer, answer);
  }

  @Override
  public void findHighestToken(HighestTokenRequest request, StreamObserver<HighestToken> observer) {
    // A shard that has adopted the highest token that it may goes on counting from there.
    long below = Limits.ROW_TOKEN_LIMIT + Shard.FORGOTTEN_TOKENS;
    Target target = targetOf(request.getDatabase());
    AdminService.reply(
        observer,
        target
            .highestToken(below)
            .thenCombine(target.marks(), ImportService::highestOf)
            .handle(
                (highest, failure) -> {
                  if (failure != null) {
                    throw unavailable(
                        String.valueOf(Throwables.getRootCause(failure).getMessage()));
                  }
                  return highest;
                }));
  }

  private static HighestToken highestOf(long token, List<ShardMark> marks) {
    long history = marks.stream().mapToLong(ShardMark::getHistory).reduce(0, Math::max);
    return HighestToken.newBuilder().setToken(token).setHistory(history).build();
  }

  private Target targetOf(Database database) {
    return shards()
        .targetIfListed(database)
        .orElseThrow(() -> unavailable(Failures.OTHER_DESCRIPTION));
  }

  private Shards shards() {
    return host.router().orElseThrow(() -> unavailable(Host.NOT_A_MEMBER)).shards();
  }

  private static StatusRuntimeException statusOf(Failure failure) {
    return failure.getCode() == Code.PRECONDITION_FAILED
        ? Status.ABORTED.withDescription(failure.getDetail()).asRuntimeException()
        : unavailable(failure.getDetail());
  }

  private static StatusRuntimeException unavailable(String why) {
    return Status.UNAVAILABLE.withDescription(why).asRuntimeException();
  }
}
