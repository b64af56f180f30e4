package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Commons.Share;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.LeaderReport;
import org.jspecify.annotations.Nullable;

/**
 * What grants, commits, patches and reads share within one reign.
 *
 * @param counts the report's running totals
 */
record Context(
    Settings settings,
    Ports ports,
    Share share,
    ShardState state,
    Timers timers,
    Proposals proposals,
    Acknowledgements acknowledgements,
    Confirmations confirmations,
    Tokens tokens,
    LockTable locks,
    Budgets budgets,
    LeaderReport.Builder counts) {

  /** Null if the queue takes an update of that entity. */
  @Nullable Failure refusalOf(ApplyQueue queue, String entity) {
    if (state.lineage().isTakenOver(queue.database().getId())) {
      return Failures.forGood(
          Code.BACKLOG_FULL,
          "Another cluster has taken '%s' over, and this one can deliver nothing there, so nothing was written. Call that cluster, or see `fencepost database take-over --help`."
              .formatted(queue.database().getName()));
    }
    return budgets.refusalOf(queue, entity);
  }
}
