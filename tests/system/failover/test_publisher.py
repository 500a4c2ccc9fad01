import itertools
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.api import Api
from harness.processes import suspend_process, wait_until
from harness.reference import check_answer, make_headers

WINDOW_SIZE = 1 << 17
SELECTORS = [{"at": "now"}, {"index": "latest"}, {"index": "open"}]


def get_valid_end(api, selector):
    return api.query(level=17, **selector)["windows"][0]["valid_end"]


def check_monotone_until(stop_event, api):
    valid_ends = [0] * len(SELECTORS)
    for index, selector in itertools.cycle(enumerate(SELECTORS)):
        valid_end = get_valid_end(api, selector)
        assert valid_end >= valid_ends[index], selector
        valid_ends[index] = valid_end
        if stop_event.wait(0.005):
            return


def test_replaced_publisher_never_answers_from_its_old_frontier(start_cluster):
    cluster = start_cluster()
    headers = make_headers(0, 3 * WINDOW_SIZE, invalid_share=0)
    cluster.api.send_headers(0, headers, end=WINDOW_SIZE)

    def seal_window_without(node, end):
        api = Api([other["http_address"] for other in cluster.nodes if other is not node])
        api.send_headers(0, headers, end - WINDOW_SIZE, end)
        wait_until(lambda: all(get_valid_end(api, selector) == end for selector in SELECTORS))

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        analyst = executor.submit(check_monotone_until, stop_event, Api(cluster.api.addresses))
        try:
            node = cluster.nodes[cluster.api.get_status()["publisher"]["leader"]]
            suspend_process(node["pid"])
            try:
                seal_window_without(node, 2 * WINDOW_SIZE)
                address = node["http_address"]
                queued_queries = [executor.submit(get_valid_end, Api([address]), selector)
                                  for selector in SELECTORS]
            finally:
                os.kill(node["pid"], signal.SIGCONT)
            assert [query.result() for query in queued_queries] == [2 * WINDOW_SIZE] * 3

            node = cluster.nodes[cluster.api.get_status()["publisher"]["leader"]]
            cluster.kill_node(node["id"])
            seal_window_without(node, 3 * WINDOW_SIZE)
        finally:
            stop_event.set()
        analyst.result()
    check_answer(cluster.api.query(level=17), cluster.key, [headers])
