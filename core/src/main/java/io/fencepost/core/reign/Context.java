package io.fencepost.core.reign;

import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Commons.Share;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.LeaderReport;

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
    LeaderReport.Builder counts) {}
