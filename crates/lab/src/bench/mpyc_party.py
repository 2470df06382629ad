"""One MPyC party of `ledgerline-lab bench core`. It answers each line of its input with a line of JSON."""

import asyncio
import gc
import json
import os
import socket
import sys
import time

import numpy as np
from mpyc.asyncoro import MessageExchanger
from mpyc.runtime import mpc

# MPyC goes over one batch of products, or one block of rows, again and again. That stays in cache, which favours it.
BATCH = 1 << 14
BLOCK = 1000


async def next_order():
    """Waits on a thread, so that messages still flow. The party ends with its input."""
    return await asyncio.to_thread(sys.stdin.readline) or os._exit(0)


def reply(value):
    print(json.dumps(value), flush=True)


async def connect():
    """Starts MPyC on a loopback port that the system picks. Left alone, it takes fixed ports on every interface."""
    listener = socket.create_server(("127.0.0.1", 0))
    reply(listener.getsockname()[1])
    for party, port in zip(mpc.parties, (await next_order()).split()):
        party.host, party.port = "127.0.0.1", int(port)
    loop = asyncio.get_running_loop()
    create_server = loop.create_server
    loop.create_server = lambda factory, **_: create_server(factory, sock=listener)
    # When one party ends, all do.
    MessageExchanger.connection_lost = lambda *_: os._exit(0)
    await mpc.start()


def shared(secfld, shape):
    """Uniform numbers, and this party's shares of them. All draw the same polynomials, so nothing is sent."""
    p = secfld.field.modulus
    drawn = np.random.default_rng(1).integers(p, size=(mpc.threshold + 1, *shape), dtype=np.uint64).astype(object)
    shares = sum(coefficient * (mpc.pid + 1) ** power for power, coefficient in enumerate(drawn)) % p
    return drawn[0], secfld.array(secfld.field.array(shares))


def product(secfld, order):
    (x, y), inputs = shared(secfld, (2, BATCH))
    left, right = inputs[0], inputs[1]
    batches, rest = divmod(order["units"], BATCH)
    assert rest == 0

    async def run():
        for _ in range(batches):
            shares = await mpc.gather(left * right)
        return shares

    return run, x * y


def cross_products(secfld, order):
    plain, inputs = shared(secfld, (order["columns"], BLOCK))
    blocks, rest = divmod(order["units"], BLOCK)
    assert rest == 0

    def triangle(columns):
        return np.concatenate([columns[i:] @ columns[i] for i in range(len(columns))])

    async def run():
        # What `inputs @ inputs.T` does, but for 36 entries of the 64, and with one reduction and resharing in all.
        columns = (await mpc.gather(inputs)).value
        return await mpc._reshare(secfld.field.array(sum(triangle(columns) for _ in range(blocks))))

    return run, triangle(plain) * blocks


def bytes_sent():
    return sum(party.protocol.nbytes_sent for party in mpc.parties if party.pid != mpc.pid)


async def main():
    order = json.loads(await next_order())
    await connect()
    secfld = mpc.SecFld(order["modulus"])
    run, expected = {"product": product, "cross_products": cross_products}[order["work"]](secfld, order)
    gc.freeze()
    reply("ready")
    while await next_order():
        cpu, sent = time.process_time_ns(), bytes_sent()
        shares = await run()
        reply([time.process_time_ns() - cpu, bytes_sent() - sent])
        await next_order()
        answer = await mpc.output(secfld.array(shares), receivers=0)
        reply(mpc.pid != 0 or bool((answer.value == expected % order["modulus"]).all()))


mpc.run(main())
