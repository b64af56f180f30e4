package io.fencepost.peers;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  @Test
  void thePeersUseTheHarnessButNothingOfFencepostItself() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.fencepost\\.(core|targets|client|node|cli)\\..*")
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.fencepost.peers"));
  }
}
