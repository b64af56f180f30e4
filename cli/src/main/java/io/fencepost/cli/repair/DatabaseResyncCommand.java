package io.fencepost.cli.repair;

import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.CompareRequest.Deletions;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "resync",
    description = {
      "Brings a database that was restored from an old backup, or emptied, to the current state,"
          + " deletions included, while updates go on.",
      "Run `database rewind` first, which brings back the lost updates themselves. This refuses"
          + " while that would send anything.",
      "Every update that is still queued is delivered, once and in order, unless you pass over it"
          + " with --deletions skip, or it is undecided. THOSE THAT THE DATABASE"
          + " CONFIRMED AND THEN LOST DO NOT COME BACK, but only the state that they led to. They"
          + " stay listed in `database lost`. Rows that someone else has changed, and those"
          + " that are ahead, unknown or unadopted, are left alone.",
      "Then it retries parked updates, verifies, and clears the alarm if nothing is behind. It is"
          + " safe to interrupt, and to run again."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The database now agrees with the coordinator, and has lost no update.",
      "1:It could not be finished, a rewind must come first, or this database cannot be resynced.",
      "2:The command line is wrong.",
      "3:Some entities still differ.",
      "4:Nothing else is wrong, but updates that the database had refused have still not arrived.",
      "5:Nothing else is wrong, but it has lost updates for good. See `database lost`."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database resync pharmacy --data-went-back",
      "  fencepost database resync pharmacy --only-fence-lost --rate 5000"
    })
public final class DatabaseResyncCommand implements Callable<Integer> {
  private enum Choice {
    run,
    skip
  }

  @Mixin private Verification verification;
  @Mixin private RewindFirst rewindFirst;

  // It helps to find the cause of a refusal. It is off because a patient's data may end in a
  // terminal or a log. Give it where that data may be seen. No gain was measured, and it has no
  // journal entry.
  @Option(
      names = "--messages",
      description = "Shows why the database refused an entity. Its words may quote data.")
  private boolean withMessages;

  // It makes such rows agree. It is off because they may hold the only copy of their data. Give it
  // once you have seen that they do not. No gain was measured. See journal/unadopted-rows.md.
  @Option(
      names = "--replace-unadopted",
      description =
          "Also overwrites the rows that `verify` lists as unadopted. WHAT THEY HOLD IS LOST.")
  private boolean replaceUnadopted;

  // It undoes all writes around Fencepost in one step. It is off because such a row may hold the
  // only copy of a backfill. Give it once you have seen that none does. No gain was measured. See
  // journal/bugs/N965-resync-overwrites-a-backfill.md.
  @Option(
      names = "--replace-changed",
      description =
          "Also overwrites the rows that someone else has changed. WHAT THEY HOLD IS LOST.")
  private boolean replaceChanged;

  @Option(
      names = "--deletions",
      paramLabel = "run|skip",
      description =
          "Decides for the entities that are listed as undecided. `run` runs the `delete` statement"
              + " for each, also if the database lacks it. `skip` says that it has none of them.")
  private @Nullable Choice deletions;

  // It mends a lost fence in one step. It is off because no database can show that it was not also
  // restored. Give it if you know that. No gain was measured. See the journal's bug N712.
  @Option(
      names = "--only-fence-lost",
      description =
          "Says that the database lost its fence table, and none of its data. A row with a queued"
              + " update then counts as Fencepost's own. `delete` runs for the deletions that are"
              + " still queued, and for no others. One that may have arrived is parked as undecided.")
  private boolean onlyFenceLost;

  // It lets a whole queue arrive with no further decision. It is off because a fence that went back
  // alone looks the same, and events would then run twice. Give it after a restore or a fail-over.
  // No gain was measured. See journal/undecided-updates.md.
  @Option(
      names = "--data-went-back",
      description =
          "Says that the database's data went back together with its fence, as in a restore or a"
              + " fail-over. Queued updates that may have arrived before that are then run. Without"
              + " it, those whose second run would show are parked as undecided, and a loss that no"
              + " row shows is listed as unsure.")
  private boolean dataWentBack;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (dataWentBack && onlyFenceLost) {
      throw new IllegalArgumentException("Give either --data-went-back or --only-fence-lost.");
    }
    Deletions decided = Deletions.DELETIONS_UNSPECIFIED;
    if (deletions != null) {
      if (onlyFenceLost) {
        throw new IllegalArgumentException("Give either --only-fence-lost or --deletions.");
      }
      decided = deletions == Choice.run ? Deletions.RUN : Deletions.SKIP;
    }
    return verification.resync(
        withMessages,
        rewindFirst,
        CompareRequest.newBuilder()
            .setReplaceUnadopted(replaceUnadopted)
            .setReplaceChanged(replaceChanged)
            .setDeletions(decided)
            .setDataWentBack(dataWentBack)
            .setOnlyFenceLost(onlyFenceLost));
  }
}
