package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.language.TypedArguments;
import tollgate.client.RowPage;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.compiler.Outline;
import tollgate.kernel.Data;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Type;
import tollgate.schema.DataJson;
import tollgate.schema.Json;
import tollgate.schema.RowProof;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;
import tollgate.schema.Terms;

/** What {@code state} shows of a service: all its cells, or a page of one table. */
record ServiceState(LiveService service, Console console, AssetNames names) {
  void showCells() {
    ServiceAnswer answer = service.ask(new ServiceQuery.Cells(List.of()));
    StringJoiner lines = StateCommand.heading(answer.deployment(), answer.height());
    Map<Data, Data> values =
        ((Data.MapOf) answer.value())
            .entries().stream().collect(Collectors.toMap(Data.Entry::key, Data.Entry::value));
    Map<String, @Nullable Object> cells = Json.object();
    Function<Type, String> assetOf = assetNames();
    for (Field cell : service.declared().cells()) {
      Data value = Objects.requireNonNull(values.get(new Data.Text(cell.name())));
      cells.put(cell.name(), DataJson.of(value));
      lines.add(row(Shown.name(cell.name()), Shown.of(value, cell.type(), assetOf)));
    }
    List<String> tables = service.declared().tables().stream().map(Service.Table::name).toList();
    tables.forEach(table -> lines.add("For a table's rows, add: --table " + Shown.name(table)));
    console.result(
        Json.object(
            "height",
            answer.height(),
            "deployment",
            answer.deployment(),
            "cells",
            cells,
            "tables",
            tables),
        lines.toString());
  }

  /** {@code key} has the text of each of a key's first fields. */
  void showRows(String name, List<String> key, Paging paging, int limit) throws IOException {
    Service.Table table =
        LiveService.member("table", name, service.declared().tables(), Service.Table::name);
    Optional<Data> after =
        paging.place().map(it -> Decoder.whole(Bytes.fromHex(it).array(), Data::read));
    var query = new ServiceQuery.Rows(name, fieldsOf(key, table), after, limit);
    RowPage page =
        Session.await(
            paging.read(
                service.session().client(),
                it -> it.page(service.name(), query),
                it -> it.answer().more()));
    ServiceAnswer answer = service.checked(page.answer());
    List<Data> rows = answer.value().children();
    Optional<String> next = RowsText.cursorAfter(rows, answer.more(), answer.height());
    String heading =
        page.proof().isPresent()
            ? RowsText.heading(answer.deployment(), answer.height()) + ", proved and verified here"
            : StateCommand.heading(answer.deployment(), answer.height()).toString();
    Service.Table proved = page.proof().map(it -> it.read().table()).orElse(table);
    Map<String, @Nullable Object> json =
        page.proof()
            .map(RowProof::toJson)
            .orElseGet(
                () ->
                    Json.object(
                        "height", answer.height(),
                        "deployment", answer.deployment(),
                        "rows", Json.each(rows, row -> Json.each(row.children(), DataJson::of))));
    json.put("cursor", next);
    console.result(
        json,
        heading
            + RowsText.lines(rows, proved, assetNames())
            + next.map(it -> "\n" + StateCommand.MORE + it).orElse(""));
  }

  /** Each is looked up once. */
  private Function<Type, String> assetNames() {
    Map<Hash, String> known = new HashMap<>();
    Optional<Terms> terms = service.found().terms();
    return stack ->
        terms
            .map(it -> it.assetOf(stack))
            .map(
                id ->
                    known.computeIfAbsent(
                        id, _ -> "asset " + AssetNames.shown(id, service.session())))
            .orElse("its asset");
  }

  private List<Data> fieldsOf(List<String> texts, Service.Table table) throws IOException {
    Type key = table.key();
    List<Type> types = key.kind() == Type.Kind.TUPLE ? key.parts() : List.of(key);
    if (texts.size() > types.size()) {
      int place = service.declared().tables().indexOf(table);
      Outline.Named named = LiveService.outline(service.found()).tables().get(place).key();
      throw Failure.usage("give --key at most once for each field of " + LiveService.typeOf(named));
    }
    List<Data> fields = new ArrayList<>();
    for (String text : texts) {
      fields.add(TypedArguments.read(types.get(fields.size()), text, names));
    }
    return fields;
  }
}
