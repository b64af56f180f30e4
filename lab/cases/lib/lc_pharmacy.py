"""What the cases about a first adoption share: each story on both servers, and an operator's steps."""
from typing import Callable, Union

from lib.dc_rig import *

Server = Union[Pg, Maria]


def on_both(story: Callable[[Cluster, Server, str, str], None]) -> None:
    """Runs it with the site, a server, a name for its database and the user there."""
    with Pg() as pg, Maria() as maria, Cluster("records", "--nodes", 1, "--shards", 1) as site:
        for server, name, user in (pg, "postgres", "postgres"), (maria, "mariadb", "fp"):
            story(site, server, name, user)


def admissions(server: Server, user: str) -> dict:
    """Makes tables in which a patient has several rows, and a function that reads them. Returns the options for them."""
    server.must("create table patients (id varchar(20) primary key, phone text); create table allergies (id varchar(20), substance varchar(20), primary key (id, substance))")
    if isinstance(server, Pg):
        server.must("""create procedure put_patient(p text, v jsonb) language sql as $$
                         insert into patients values (p, v->>'phone') on conflict (id) do update set phone = excluded.phone;
                         delete from allergies where id = p; insert into allergies select p, jsonb_object_keys(v->'allergies') $$;
                       create function get_patient(p text) returns jsonb language sql stable as $$
                         select jsonb_build_object('phone', phone, 'allergies', (select coalesce(jsonb_object_agg(substance, 1), '{}') from allergies where id = p))
                         from patients where id = p $$""")
    else:
        server.must("""delimiter //
                       create procedure put_patient(p varchar(20), v json) sql security invoker begin
                         insert into patients values (p, json_value(v, '$.phone')) on duplicate key update phone = values(phone);
                         delete from allergies where id = p;
                         insert into allergies select p, s from json_table(json_keys(v, '$.allergies'), '$[*]' columns (s varchar(20) path '$')) as t; end //
                       create function get_patient(p varchar(20)) returns json reads sql data sql security invoker return
                         (select json_object('phone', phone, 'allergies', json_extract(coalesce((select json_objectagg(substance, 1) from allergies where id = p), '{}'), '$'))
                          from patients where id = p) //""")
    put = "CALL put_patient(:entity, :value)"
    trust = {} if isinstance(server, Pg) else {"trusted_code": ["put_patient"]}
    return {"user": user, **trust, "statements": {"write": put, "restore": put, "read": "SELECT get_patient(:entity)",
                                         "keys": "SELECT id FROM patients WHERE id > :after ORDER BY id LIMIT :limit"}}


def events(database: str, kind: str, **value: object) -> list[dict]:
    return [{"database": database, "type": kind, "value": value}]


def await_parked(site: Cluster, database: str, key: str) -> dict:
    return eventually(f"{key} is parked", lambda: next((it for it in parked(site, database) if it["entity"] == key), None), 60)


def decide(site: Cluster, database: str, key: str, *decision: str) -> int:
    """Looks at both sides, decides, and returns the exit code."""
    version = site.entity("GET", key)[1]["version"]
    return show(site, "database", "reconcile", database, key, "--if-version", version, *decision)[0]
