import os
import random
import sqlite3
import time
import traceback


def connect() -> sqlite3.Connection:
    db = sqlite3.connect("bank.db", timeout=600, isolation_level=None)
    db.executescript("pragma journal_mode=wal; pragma mmap_size=100000000; pragma synchronous=normal")
    return db


def write(me: int) -> None:
    db, done = connect(), 0
    while not os.path.exists("stop"):
        db.execute("begin immediate")
        assert db.execute("select n from writer where id=?", (me,)).fetchone() == (done,)
        amount = random.randrange(100)
        for change in amount, -amount:
            db.execute("update account set balance=balance+?, note=randomblob(500) where id=?", (change, random.randrange(10000)))
        db.execute("update writer set n=n+1 where id=?", (me,))
        db.execute("commit")
        done += 1
        time.sleep(0.002)


setup = connect()
setup.executescript("""
    create table account(id integer primary key, balance, note); create index by_balance on account(balance);
    create table writer(id integer primary key, n); insert into writer values (0, 0), (1, 0), (2, 0);
    with recursive ids(id) as (select 0 union all select id+1 from ids limit 10000)
    insert into account select id, 0, randomblob(500) from ids""")
setup.close()
for writer in range(3):
    if os.fork() == 0:
        try:
            write(writer)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)

reader, lap, running = connect(), 0, 3
while running:
    reader.execute("begin")
    view = "select sum(balance), (select sum(n) from writer) from account"
    before = reader.execute(view).fetchone()
    time.sleep(0.2)
    assert before[0] == 0 and reader.execute(view).fetchone() == before
    assert reader.execute("pragma integrity_check").fetchall() == [("ok",)]
    reader.execute("commit")
    reader.execute("pragma wal_checkpoint(restart)").fetchall()
    pid, status = os.waitpid(-1, os.WNOHANG)
    assert status == 0
    running -= pid != 0
    lap += 1
    print("lap", lap, flush=True)
