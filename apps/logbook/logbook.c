/* A maintenance log in an in-memory SQLite database. Neither SQLite nor this file knows that it moves.
 *
 * Each input is a line of text, and each is answered with JSON:
 *   add TURBINE NOTE   writes an entry, and shows it to every client
 *   show TURBINE       the turbine's latest entries
 *   check              counts the entries and runs SQLite's own integrity check
 */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "sqlite3.h"
#include "statite.h"

#define ENTRY "json_object('number', number, 'written', written, 'author', author, 'turbine', turbine, 'note', note)"

/* In each statement, ?1 is the client, ?2 the turbine and ?3 the note. */
static struct command {
    const char *name;
    int for_everyone;
    const char *sql;
    sqlite3_stmt *statement;
} commands[] = {
    {"add", 1, "INSERT INTO entries (author, turbine, note) VALUES (?1, ?2, substr(?3, 1, 500)) RETURNING " ENTRY},
    {"show", 0, "SELECT json_group_array(" ENTRY ") "
                "FROM (SELECT * FROM entries WHERE turbine = ?2 ORDER BY number DESC LIMIT 10)"},
    {"check", 0, "SELECT json_object('entries', (SELECT count(*) FROM entries), 'integrity', integrity_check) "
                 "FROM pragma_integrity_check"},
    {NULL},
};

static sqlite3 *database;

static void require(int holds, const char *otherwise) {
    if (!holds) statite_abort(otherwise, strlen(otherwise));
}

static void check(int result) {
    require(result == SQLITE_OK, sqlite3_errmsg(database));
}

static void refuse(uint32_t client, const char *why) {
    char reply[256];
    statite_send(client, reply, snprintf(reply, sizeof reply, "{\"error\":\"%.200s\"}", why));
}

void statite_start(size_t len) {
    static char schema[4096];
    FILE *file = fopen("/assets/schema.sql", "r");
    require(file && fread(schema, 1, sizeof schema - 1, file), "cannot read schema.sql");
    fclose(file);

    check(sqlite3_open(":memory:", &database));
    check(sqlite3_exec(database, "PRAGMA temp_store = MEMORY", NULL, NULL, NULL));
    check(sqlite3_exec(database, schema, NULL, NULL, NULL));
    for (struct command *command = commands; command->name; command++)
        check(sqlite3_prepare_v2(database, command->sql, -1, &command->statement, NULL));
    printf("logbook open, on SQLite %s\n", sqlite3_libversion());
}

void statite_input(uint32_t client, size_t len) {
    static char line[STATITE_MAX_PAYLOAD + 1];
    line[statite_payload(line, STATITE_MAX_PAYLOAD)] = '\0';
    const char *name = strtok(line, " \n"), *turbine = strtok(NULL, " \n"), *note = strtok(NULL, "\n");

    struct command *command = commands;
    while (command->name && !(name && strcmp(name, command->name) == 0)) command++;
    if (!command->name) return refuse(client, "say add TURBINE NOTE, show TURBINE or check");
    if (turbine && strlen(turbine) > 64) return refuse(client, "a turbine's name is at most 64 bytes");

    sqlite3_stmt *statement = command->statement;
    sqlite3_bind_int64(statement, 1, client);
    sqlite3_bind_text(statement, 2, turbine, -1, SQLITE_TRANSIENT);
    sqlite3_bind_text(statement, 3, note, -1, SQLITE_TRANSIENT);
    if (sqlite3_step(statement) == SQLITE_ROW) {
        const unsigned char *json = sqlite3_column_text(statement, 0);
        size_t size = sqlite3_column_bytes(statement, 0);
        command->for_everyone ? statite_broadcast(json, size) : statite_send(client, json, size);
    } else {
        refuse(client, sqlite3_errmsg(database));
    }
    sqlite3_reset(statement);
}
