package io.fencepost.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.fencepost.harness.peer.Peer;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses PRODUCTION =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.fencepost");
  private static final String CORE = "io.fencepost.core..";

  @Test
  void modulesDependOneWay() {
    var modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module : "protocol testbed core targets client node harness cli".split(" ", -1)) {
      modules = modules.layer(module).definedBy("io.fencepost." + module + "..");
    }
    modules = modules.whereLayer("protocol").mayNotAccessAnyLayer();
    modules = modules.whereLayer("core").mayOnlyAccessLayers("protocol");
    modules = modules.whereLayer("targets").mayOnlyAccessLayers("protocol");
    modules = modules.whereLayer("client").mayOnlyAccessLayers("protocol");
    modules = modules.whereLayer("node").mayOnlyAccessLayers("core", "targets", "protocol");
    modules =
        modules
            .whereLayer("harness")
            .mayOnlyAccessLayers("client", "core", "targets", "protocol", "testbed");
    modules = modules.whereLayer("testbed").mayNotAccessAnyLayer();
    modules.check(PRODUCTION);
  }

  @Test
  void thePeersAndTheirLibrariesAreNotOnANodesClassPath() {
    assertThat(System.getProperty("java.class.path"))
        .doesNotContain("fencepost-peers", "zookeeper");
    assertThat(ServiceLoader.load(Peer.class)).isEmpty();
  }

  @Test
  void coreStartsNoThreads() {
    coreUsesNothingNamed(
        "java\\.lang\\.Thread.*",
        "java\\.util\\.Timer.*",
        "java\\.util\\.concurrent\\.(locks\\..*|.*Executor.*|ForkJoin.*)");
    coreCallsNothingNamed(".*\\.(parallel|parallelStream|\\w+Async|wait)\\(.*");
  }

  @Test
  void coreReadsNoClock() {
    coreUsesNothingNamed(
        "java\\.time\\.(Clock|InstantSource)",
        "java\\.util\\.(Date|Calendar)",
        "com\\.google\\.common\\.base\\.(Stopwatch|Ticker)");
    coreCallsNothingNamed(
        "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*", "java\\.time\\..*\\.now\\(.*");
  }

  @Test
  void coreDrawsNoRandomNumbers() {
    coreUsesNothingNamed("java\\..*Random");
    coreCallsNothingNamed("java\\..*\\.(random|randomUUID|shuffle)\\(.*");
  }

  @Test
  void coreTouchesNoDiskOrNetwork() {
    coreUsesNothingNamed(
        "java\\.io\\.(File.*|RandomAccessFile)",
        "java\\.(nio\\.file|nio\\.channels|net|sql)\\..*",
        "(io\\.grpc|io\\.netty|org\\.rocksdb)\\..*");
  }

  @Test
  void theReplicationEngineStaysInItsPackage() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.fencepost.node.replication..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("com.alipay..")
        .check(PRODUCTION);
  }

  private static void coreUsesNothingNamed(String... classPatterns) {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(String.join("|", classPatterns))
        .check(PRODUCTION);
  }

  private static void coreCallsNothingNamed(String... methodPatterns) {
    String pattern = String.join("|", methodPatterns);
    DescribedPredicate<JavaAccess<?>> forbidden =
        DescribedPredicate.describe(
            "it matches " + pattern, access -> access.getTarget().getFullName().matches(pattern));
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .should()
        .accessTargetWhere(forbidden)
        .check(PRODUCTION);
  }
}
