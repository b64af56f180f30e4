package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Finding;
import io.fencepost.targets.Target;
import org.junit.jupiter.api.Test;

final class RequiredColumnsTest extends OnEachServer {
  RequiredColumnsTest() {
    super(Server.MARIADB);
  }

  @Test
  void mariaDbsColumnsAreMappedInEitherCase() {
    server.execute("CREATE TABLE beds (MRN INT PRIMARY KEY, Ward INT NOT NULL, Bed INT NOT NULL)");
    Target target =
        connect("{columns: {table: 'beds', key_column: 'mrn', fields: {ward: 'ward'}}}");

    assertThat(target.check().join())
        .map(Finding::getDetail)
        .filteredOn(detail -> detail.contains("for want of"))
        .singleElement()
        .asString()
        .contains("`Bed`");
  }
}
