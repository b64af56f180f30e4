<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.fencepost</groupId>
    <artifactId>fencepost</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>fencepost-targets</artifactId>
  <description>What a database must do, and how the stand-in store, PostgreSQL and MariaDB do it.</description>

  <dependencies>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-netty-shaded</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java-util</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <dependency>
      <groupId>org.mariadb.jdbc</groupId>
      <artifactId>mariadb-java-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-core</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-testbed</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Each of these processes starts a PostgreSQL and a MariaDB of its own. -->
          <forkCount>0.1C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
