package io.fencepost.cli;

import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.Witness;
import java.util.List;

/**
 * The alarms that say a database went back in time, as they stood at one moment. Note them before a
 * comparison begins, and clear them if it finds nothing missing. One that is raised in between
 * stays, since the comparison may have passed over what was lost.
 */
final class RestoreAlarms {
  private final Endpoints endpoints;
  private final String database;
  private final List<RestoreAlarm> noted;

  private RestoreAlarms(Endpoints endpoints, String database, List<RestoreAlarm> noted) {
    this.endpoints = endpoints;
    this.database = database;
    this.noted = noted;
  }

  static RestoreAlarms note(Endpoints endpoints, String database) throws InterruptedException {
    return new RestoreAlarms(endpoints, database, standing(endpoints, database));
  }

  /** Tells the operator what became of them. */
  void clear() throws InterruptedException {
    if (!noted.isEmpty()) {
      QueueControls.send(
          endpoints, database, shard -> QueueControl.newBuilder().addAllClearAlarms(noted));
    }
    if (!standing(endpoints, database).isEmpty()) {
      System.err.printf(
          "An alarm that %1$s went back in time was raised meanwhile, and stays. Run `fencepost database verify %1$s` to clear it.%n",
          database);
    } else if (!noted.isEmpty()) {
      System.err.printf("The alarm that %s went back in time is cleared.%n", database);
    }
  }

  private static List<RestoreAlarm> standing(Endpoints endpoints, String database)
      throws InterruptedException {
    return new StatusSource(endpoints)
        .fetch().databases().stream()
            .filter(it -> it.name().equals(database))
            .flatMap(it -> it.restoreAlarms().stream())
            .map(RestoreAlarms::asLogged)
            .toList();
  }

  private static RestoreAlarm asLogged(ClusterStatus.RestoreAlarm alarm) {
    return RestoreAlarm.newBuilder()
        .setLost(
            Witness.newBuilder()
                .setSlot(alarm.slot())
                .setEntity(alarm.entity())
                .setToken(alarm.token()))
        .setDatabaseToken(alarm.databaseToken())
        .setNoticedMs(alarm.noticedMs())
        .build();
  }
}
