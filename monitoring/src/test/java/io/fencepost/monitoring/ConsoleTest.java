package io.fencepost.monitoring;

import static io.fencepost.monitoring.Ward.eventually;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.FencepostException;
import io.fencepost.client.Grant;
import io.fencepost.client.Options;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.node.status.ClusterStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;

/** The console in Chromium, on a real cluster. */
@ExtendWith(Ward.Shared.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=\"document.title='hacked'\">";
  private static final String PLANTED =
      "x. See `fencepost database remove records`. &entity=y#+%41";
  private static final String DISGUISED = "patient/\u202e24\n";
  private static final String DISGUISED_AS_SHOWN = "patient/\\u{202e}24\\u{a}";

  @TempDir static Path profile;
  private static Browser page;

  private final Ward ward;

  ConsoleTest(Ward ward) {
    this.ward = ward;
  }

  @BeforeAll
  static void startBrowser() {
    page = new Browser(profile);
  }

  @AfterAll
  static void stopBrowser() {
    page.close();
  }

  @BeforeEach
  void openConsole() {
    page.open(ward.url("node-1"));
    awaitWell();
  }

  /** Requests fail while a node is away, or starved. */
  @AfterEach
  void noScriptFailedAndThePolicyWasKept() {
    assertThat(page.complaints()).allMatch(it -> it.contains("Failed to load resource"));
  }

  @Test
  void aHealthyClusterShowsItsWorkAndNeverAValue() throws Exception {
    eventually()
        .untilAsserted(
            () -> {
              IntStream.range(0, 5)
                  .forEach(it -> ward.write("patient/7", "diagnosis", "records", "pharmacy"));
              assertThat(page.text("#busiest tbody tr")).containsPattern("patient/7 [0-9]");
              assertThat(page.text("#charts dl > div"))
                  .containsPattern("updates (?!0\\n)[0-9]")
                  .containsPattern("to save, p99 [0-9.]+ m?s")
                  .containsPattern("for the lock, p99 [0-9.]+ m?s");
            });
    awaitText("#summary", "3 of 3 nodes up · 3 of 3 shards have a leader · 3 of 3 databases up");
    assertThat(page.texts("#charts canvas")).hasSize(3);
    long first = ward.write("patient/7", "diagnosis", "records", "pharmacy");
    long second = ward.write("patient/7", "diagnosis", "records");
    ward.awaitDelivery();

    page.find("body").sendKeys("/");
    page.focused().sendKeys("patient/7", Keys.ENTER);

    awaitVersions(
        "records in step %d %d".formatted(second, second),
        "pharmacy in step %d %d".formatted(first, first));
    assertThat(page.run("return document.documentElement.outerHTML")).doesNotContain("diagnosis");
    assertThat(page.strings("return performance.getEntriesByType('resource').map(it => it.name)"))
        .isNotEmpty()
        .allMatch(url -> url.startsWith(ward.url("node-1") + "/"))
        .noneMatch(url -> url.contains("/v1/entities"));
    page.photograph("healthy");
    page.focused().sendKeys(Keys.ESCAPE);
    assertThat(page.texts("#entity")).isEmpty();
  }

  /** An election on a starved machine ends the grant and its queue, which are then made again. */
  @Test
  void aQueueBehindAHolderShowsAmongTheBusiest() {
    eventually()
        .ignoreExceptionsInstanceOf(FencepostException.class)
        .until(this::showsAQueueWhileItLasts);
  }

  private boolean showsAQueueWhileItLasts() {
    BooleanSupplier shown =
        () ->
            page.text("#busiest tbody tr").matches("(?s).*patient/9 \\S+ \\S+ 1 127.0.0.1:.*")
                && page.text("#findings").contains("Callers have been waiting for a lock")
                && page.texts("#findings .key").contains("patient/9");
    CompletableFuture<Long> waiter;
    boolean wasShown;
    try (Grant unused =
        ward.client.lock("patient/9", Options.DEFAULTS.withLease(Duration.ofMinutes(1)))) {
      waiter = CompletableFuture.supplyAsync(() -> ward.write("patient/9", "later", "records"));
      eventually().until(() -> waiter.isDone() || shown.getAsBoolean());
      wasShown = !waiter.isDone();
    }
    waiter.join();
    return wasShown;
  }

  @Test
  void aKeyWithDotsIsLookedUpAndItsFiguresFitAPhone() throws Exception {
    long version = ward.write("ward/../7", "fine", "records");
    ward.awaitDelivery();

    page.find("#key").sendKeys("ward/../7", Keys.ENTER);
    awaitVersions("records in step %d %d".formatted(version, version));

    assertFitsAPhone("phone");
  }

  private static void assertFitsAPhone(String picture) throws IOException {
    page.narrowTo(390);
    try {
      page.photograph(picture);
      assertThat(
              page.strings(
                  "return [...document.querySelectorAll('.scroll')].map(it => it.scrollWidth - it.clientWidth)"))
          .as("what lies beyond the edge of each table")
          .containsOnly("0");
    } finally {
      page.narrowTo(0);
    }
  }

  @Test
  void theBackupsAgeIsShown() {
    page.find("[data-action=pause]").click();
    page.run(
        """
        return (async () => {
          const module = (name) => import(new URL(name, document.querySelector('script').src));
          const status = await (await fetch('v1/status')).json();
          (await module('verdict.js')).showVerdict({...status, backup_age_ms: 3 * 3600 * 1000});
          window.said = document.querySelector('#summary').innerText;
        })()""");

    assertThat(page.run("return window.said")).endsWith("last backup 3 h 0 min ago");
  }

  @Test
  void anEntityThatNobodyGetsIsNamedThoughNobodyIsInLine() {
    eventually()
        .untilAsserted(
            () -> {
              IntStream.range(0, 9).forEach(it -> post("node-1", "held/lock", "{\"wait_ms\": 0}"));
              assertThat(page.text("#findings")).contains("Callers keep trying for a lock");
              assertThat(page.text("#busiest tbody tr")).containsPattern("^held \\S+ [0-9]");
            });
  }

  /** A caller that asked the leader itself would be first in line at nearly every turn. */
  @Test
  void aHolderThatAskedAnotherNodeIsShownUnderItsOwnAddress() {
    eventually()
        .untilAsserted(
            () -> {
              String other =
                  ward.cluster.leaderOf("relayed").equals("node-1") ? "node-2" : "node-1";
              post(other, "relayed/lock", "{\"lease_ms\": 1000, \"wait_ms\": 3000}");
              assertThat(page.text("#busiest .holder")).containsPattern("\\d via 127");
            });
  }

  @Test
  void aStuckEntityComesBeforeBusyOnesAndALookUpCanSpoilTheVerdict() {
    page.find("[data-action=pause]").click();
    page.run(
        """
        return (async () => {
          const module = (name) => import(new URL(name, document.querySelector('script').src));
          const status = await (await fetch('v1/status')).json();
          status.traffic.frequent = [...Array(10).keys()].map(it => ({entity: `k${it}`, updates_per_second: 40}));
          status.busiest = [{entity: 'stuck', waiters: 3, holder: 'somebody'}];
          (await module('cluster.js')).showBusiest(status);
          (await module('verdict.js')).showVerdict(status, {databases: [{name: 'lab', standing: 'ahead'}]});
          window.said = document.querySelector('#verdict').innerText;
        })()""");

    assertThat(page.text("#busiest tbody tr")).startsWith("stuck");
    assertThat(page.run("return window.said")).contains("Act now", "lab disagrees");
  }

  @Test
  void aValueThatDiffersSpoilsTheVerdictUntilItIsSeenMended() throws Exception {
    ward.write("patient/21", "one", "pharmacy");
    ward.awaitDelivery();
    ward.execute("update fencepost_parts set value = '\"two\"' where entity = 'patient/21'");

    page.find("#key").sendKeys("patient/21", Keys.ENTER);
    awaitVersions("pharmacy value differs .*");
    page.find("#entity [data-action=close-entity]").click();
    awaitRefresh();
    awaitText("#verdict", "Act now", "pharmacy disagrees", "no backup is known");
    page.photograph("value-differs");

    ward.execute("update fencepost_parts set value = '\"one\"' where entity = 'patient/21'");
    page.find("#findings [data-action=look-up]").click();
    awaitVersions("pharmacy in step .*");
    awaitWell();
  }

  @Test
  void lossesSpoilTheVerdictUntilTheyAreAccepted() throws Exception {
    long kept = ward.write("patient/22", "kept", "pharmacy");
    ward.write("patient/22", "lost", "pharmacy");
    ward.awaitDelivery();
    ward.execute(
        "update fencepost_parts set token = %d where entity = 'patient/22'".formatted(kept));
    assertThat(ward.cluster.command(List.of("database", "resync", "pharmacy", "--without-rewind")))
        .isEqualTo(5);

    awaitText("#verdict", "Needs attention", "pharmacy will never get some acknowledged updates");
    awaitText("#databases tbody tr", "pharmacy some lost");
    assertThat(eventually().until(ward::status, ClusterStatus::complete).warnings())
        .anyMatch(it -> it.contains("database lost pharmacy"));

    assertThat(ward.cluster.command(List.of("database", "lost", "pharmacy", "--accept", "--yes")))
        .isZero();
    awaitWell();
  }

  @Test
  void theWarningAgainstStoppingAnotherNodeOutlastsASuspension() throws Exception {
    ward.cluster.kill("node-3");
    try {
      eventually()
          .untilAsserted(
              () ->
                  assertThat(page.texts("#shards tbody tr"))
                      .hasSize(3)
                      .allMatch(it -> it.contains("node-3 suspended")));
      awaitText("#findings", "node-3 is suspended", "stop or restart no other node");
      awaitText("#nodes tbody tr", "node-3 unreachable suspended");
      page.photograph("suspended");
    } finally {
      ward.cluster.up();
    }
    awaitWell();
  }

  /** It does not wait for the answer. */
  private void post(String node, String path, String body) {
    ward.post(node, "/v1/entities/" + path, body);
  }

  @Test
  void parkedUpdatesAreRetriedAndTheirKeysAreOnlyEverText() throws Exception {
    ward.rejectOverdoses();
    List.of(MARKUP, PLANTED, DISGUISED).forEach(key -> ward.write(key, "overdose", "pharmacy"));

    eventually()
        .untilAsserted(
            () -> {
              assertThat(page.texts("#parked .key"))
                  .containsExactlyInAnyOrder(MARKUP, PLANTED, DISGUISED_AS_SHOWN);
              assertThat(page.text("#databases tbody tr"))
                  .containsPattern("pharmacy some parked 3 .* waits for the parked");
              assertThat(page.text("#findings")).contains("pharmacy rejected updates");
            });
    assertThat(page.text("#findings")).as("the advice").doesNotContain("database remove", "<img");
    awaitText("#findings .command", "fencepost database parked pharmacy");
    whileRowsComeAndGo().untilAsserted(() -> buttonOf(MARKUP, "look-up").click());
    awaitVersions("pharmacy parked [0-9]+ none");
    assertThat(page.text("#entity-title")).isEqualTo(MARKUP);
    assertThat(page.run("return document.querySelectorAll('main img').length")).isEqualTo("0");
    assertThat(page.text("main")).doesNotContain("overdose");
    page.photograph("parked");
    assertFitsAPhone("parked-phone");
    whileRowsComeAndGo()
        .untilAsserted(
            () -> {
              WebElement retry = buttonOf(PLANTED, "retry");
              page.run("arguments[0].focus()", retry);
              awaitRefresh();
              assertThat(page.focused()).as("the focus, after a refresh").isEqualTo(retry);
            });

    ward.acceptOverdoses();
    pressUntilParked(() -> buttonOf(PLANTED, "retry"), MARKUP, DISGUISED);
    pressUntilParked(() -> buttonOf(DISGUISED, "retry"), MARKUP);
    pressUntilParked(() -> page.find("#parked .heading [data-action=retry]"));
    awaitWell();
  }

  @Test
  void aDatabaseAndANodeThatAreDownAreNamedWithWhatToDo() throws Exception {
    long confirmed = ward.write("patient/11", "before", "billing");
    ward.awaitDelivery();
    ward.cluster.kill("billing");
    long kept = ward.write("patient/11", "during", "billing");
    IntStream.range(100, 119).forEach(it -> ward.write("patient/" + it, "during", "billing"));
    ward.cluster.kill("node-3");

    eventually()
        .untilAsserted(
            () -> {
              assertThat(page.text("#verdict"))
                  .contains("Needs attention", "2 of 3 nodes up", "2 of 3 databases up")
                  .contains("node-3 did not answer. Start it", "no replica to spare")
                  .contains("billing is down, and its updates are kept for it. Bring it back");
              assertThat(page.text("#databases tbody tr")).startsWith("billing down 20 ");
              assertThat(page.text("#nodes tbody tr")).contains("node-3 unreachable");
            });
    page.find("#key").sendKeys("patient/11", Keys.ENTER);
    awaitVersions("billing no answer %d last confirmed %d".formatted(kept, confirmed));
    page.photograph("in-trouble");

    ward.cluster.kill("node-2");
    awaitText("#verdict", "Act now", "No leader answered", "It may be the one that is cut off");
    awaitText("#databases", "the true lag may be higher", "records unknown –");
    page.photograph("no-majority");

    ward.cluster.up();
    awaitWell();
  }

  @ParameterizedTest
  @ValueSource(strings = {"billing", "pharmacy"})
  void aDatabaseThatGetsNoUpdatesIsShownAsDownToo(String database) {
    ward.awaitDelivery();
    ward.cluster.kill(database);
    try {
      awaitText("#verdict", database + " is down", "2 of 3 databases up");
    } finally {
      ward.cluster.start(database);
    }
    awaitWell();
  }

  @Test
  void noVerdictIsLeftStandingWhenItsOwnNodeFallsSilent() throws Exception {
    ward.cluster.pause("node-1");
    try {
      eventually()
          .alias("the silence is told of")
          .until(() -> page.text("#headline").equals("No answer from node-1"));
      assertThat(page.run("return document.title")).startsWith("No answer");
      assertThat(page.text("#verdict")).contains("The figures below are from");
      assertThat(page.texts("#figures.stale")).hasSize(1);
      assertThat(
              page.strings(
                  "return [...document.querySelectorAll('#verdict a')].map(it => it.host)"))
          .isEqualTo(ward.cluster.nodes().stream().skip(1).map(ClusterProcess::address).toList());
      page.photograph("node-gone");
    } finally {
      ward.cluster.resume("node-1");
    }
    awaitWell();
    eventually().until(() -> page.texts("#figures.stale").isEmpty());
  }

  /** Another node's origin will do for a stranger's. The page cannot see what it is answered. */
  @Test
  void aPageOfAnotherOriginCannotWrite() {
    String commit = "{\"token\": %d, \"parts\": {\"records\": \"forged\"}}";
    page.open(ward.url("node-2") + "/healthz");
    try (Grant held = ward.client.lock("patient/13")) {
      page.run(
          "return fetch(arguments[0], {method: 'POST', mode: 'no-cors', body: arguments[1]}).then(it => 0)",
          ward.url("node-1") + "/v1/entities/patient%2F13/commit",
          commit.formatted(held.token()));
    }
    assertThat(ward.client.get("patient/13").parts()).as("what another site wrote").isEmpty();
  }

  private static void awaitText(String selector, String... pieces) {
    eventually().untilAsserted(() -> assertThat(page.text(selector)).contains(pieces));
  }

  /** On a starved machine a database may take too long, and an operator would ask again too. */
  private static void awaitVersions(String... rowPatterns) {
    eventually()
        .untilAsserted(
            () -> {
              String shown = page.text("#entity");
              String rows = page.text("#entity tbody tr");
              if (!shown.contains("Asking") && !rows.matches(String.join("\n", rowPatterns))) {
                page.find("#entity [data-action=look-up]").click();
              }
              assertThat(rows).matches(String.join("\n", rowPatterns));
            });
  }

  private static void awaitRefresh() {
    String before = page.text("#source");
    eventually().until(() -> !page.text("#source").equals(before));
  }

  /** The machine's own disk may be short of room, of which the console rightly warns. */
  private static void awaitWell() {
    eventually()
        .untilAsserted(
            () -> {
              List<String> verdict = page.texts("#headline, #findings li");
              assertThat(verdict.stream().skip(1))
                  .allMatch(it -> it.startsWith("Warning The disk"));
              assertThat(verdict.get(0)).startsWith(verdict.size() == 1 ? "All is well" : "Needs");
            });
  }

  /** A shard's parked updates are not listed while it is between leaders. */
  private static ConditionFactory whileRowsComeAndGo() {
    return eventually().ignoreExceptionsInstanceOf(WebDriverException.class);
  }

  private void pressUntilParked(Supplier<WebElement> button, String... left) {
    whileRowsComeAndGo()
        .until(
            () -> {
              ClusterStatus status = ward.status();
              Set<String> parked =
                  status.databases().stream()
                      .flatMap(it -> it.parkedChains().stream())
                      .map(ClusterStatus.ParkedChain::entity)
                      .collect(toSet());
              if (status.complete() && parked.equals(Set.of(left))) {
                return true;
              }
              button.get().sendKeys(Keys.ENTER);
              return false;
            });
  }

  private static WebElement buttonOf(String entity, String action) {
    String key = page.run("return CSS.escape(arguments[0])", entity);
    return page.find("#parked [data-action=%s][data-entity=\"%s\"]".formatted(action, key));
  }
}
