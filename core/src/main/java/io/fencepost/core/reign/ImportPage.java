package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.ImportBookmark;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.UnfitRow;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keys that the import command has found in the database, until each has been dealt with.
 *
 * <p>Keys say nothing of how long their rows take, and nothing remembers that a row was unfit. So a
 * page that takes long is answered in part, or each try would begin with the same rows.
 */
final class ImportPage {
  static final int MAX_OPEN = 8;

  private static final int MAX_BOOKMARK_BYTES = 64 << 10;

  /** Half of what the command waits for an answer. */
  private static final long LONG_MILLIS = 10_000;

  private static final long LOOK_AGAIN_MILLIS = 1_000;

  private static final Adoption NOT_FOUND =
      Adoption.unfit("The database listed this key, but then had no row for it.");

  private final Context reign;
  private final Adopter adopter;
  private final AdoptRequest request;
  private final Consumer<AdoptResponse> done;
  private final Consumer<Failure> failed;
  private final Consumer<ImportPage> closed;
  private final ApplyQueue queue;
  private final AdoptResponse.Builder response = AdoptResponse.newBuilder();
  private final Map<String, Consumer<Adoption>> awaited = new LinkedHashMap<>();
  private final long doneBefore;
  private Timers.@Nullable Timer timer;
  private @Nullable Failure trouble;
  private boolean gotFurther;

  ImportPage(
      Context reign,
      Adopter adopter,
      AdoptRequest request,
      Consumer<AdoptResponse> done,
      Consumer<Failure> failed,
      Consumer<ImportPage> closed) {
    this.reign = reign;
    this.adopter = adopter;
    this.request = request;
    this.done = done;
    this.failed = failed;
    this.closed = closed;
    queue = reign.state().queues().withId(request.getDatabase().getId());
    doneBefore = adopter.bulkRowsDone();
  }

  void begin() {
    moveBookmark(request.getBookmark());
    adopter.heedChoices(request);
    for (String entity : request.getEntitiesList()) {
      Optional<String> problem = RequestCheck.problemWithKey(entity);
      if (problem.isPresent()) {
        report(entity, Adoption.unfit(problem.get()));
      } else {
        awaited.put(entity, adoption -> heard(entity, adoption));
      }
    }
    awaited.forEach((entity, then) -> adopter.adopt(entity, /* urgent= */ false, then));
    if (awaited.isEmpty()) {
      answer();
    } else if (request.getMayLeaveSome()) {
      timer = reign.timers().after(LONG_MILLIS, this::answerInPart);
    }
  }

  void fail(Failure failure) {
    close();
    failed.accept(failure);
  }

  /** Nobody waits for it: a bookmark that is lost only costs a longer way next time. */
  private void moveBookmark(ImportBookmark bookmark) {
    if (bookmark.getRows() > queue.importBookmark().getRows()
        && bookmark.getSerializedSize() <= MAX_BOOKMARK_BYTES
        && !reign.proposals().isBehind()) {
      QueueControl.Builder control =
          QueueControl.newBuilder()
              .setDatabase(queue.database().getName())
              .setImportBookmark(bookmark.toBuilder().clearLeaps().addAllLeaps(queue.pauseMarks()));
      reign.proposals().add(control.build(), () -> {}, () -> {});
    }
  }

  private void heard(String entity, Adoption adoption) {
    switch (adoption.kind()) {
      case ADOPTED -> response.setAdopted(response.getAdopted() + 1);
      case HAD_PART -> {}
      case NO_ROW -> {
        // A department's keys may list more than its read gives, such as rows marked as deleted.
        if (!request.getDatabase().getJdbc().hasStatements()) {
          report(entity, NOT_FOUND);
        }
      }
      case UNFIT -> report(entity, adoption);
      case UNAVAILABLE -> {
        trouble = Failures.busy(entity + ": " + adoption.why());
        response.addLeft(entity);
      }
    }
    gotFurther |= adoption.kind() != Adoption.Kind.UNAVAILABLE;
    awaited.remove(entity);
    if (awaited.isEmpty()) {
      answer();
    }
  }

  /** The rows that were done may be another page's, behind which this one waits. */
  private void answerInPart() {
    if (!gotFurther && adopter.bulkRowsDone() == doneBefore) {
      timer = reign.timers().after(LOOK_AGAIN_MILLIS, this::answerInPart);
    } else {
      awaited.forEach(adopter::withdraw);
      response.addAllLeft(awaited.keySet());
      succeed();
    }
  }

  private void report(String entity, Adoption unfit) {
    response.addUnfit(UnfitRow.newBuilder().setEntity(entity).setReason(unfit.why()));
  }

  private ImportBookmark.Builder ownBookmark() {
    ImportBookmark.Builder bookmark =
        queue.importBookmark().toBuilder().clearLeaps().addAllLeaps(queue.pauseMarks());
    long leap = reign.state().lastLeap();
    return leap == 0 ? bookmark : bookmark.addLeaps(leap);
  }

  private void answer() {
    if (trouble == null || (request.getMayLeaveSome() && gotFurther)) {
      succeed();
    } else {
      fail(trouble);
    }
  }

  private void succeed() {
    close();
    done.accept(response.setBookmark(ownBookmark()).build());
  }

  private void close() {
    if (timer != null) {
      reign.timers().cancel(timer);
    }
    closed.accept(this);
  }
}
