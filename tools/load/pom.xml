<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tollgate</groupId>
    <artifactId>tollgate-parent</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tollgate-load</artifactId>
  <description>The freight workload, its record and its audit</description>

  <dependencies>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-prover</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http2</artifactId>
    </dependency>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-state</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-hostile</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <!-- The workload runs the very files that people read. -->
      <resource>
        <directory>../../examples</directory>
        <targetPath>tollgate/examples</targetPath>
        <includes>
          <include>**/*.rho</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
