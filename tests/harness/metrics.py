import re


def sum_counter(apis, name):
    """Adds the nodes' values of trafmat_`name`, over all labels unless `name` has some."""
    return sum(float(value) for api in apis for value in re.findall(
        rf"^trafmat_{name}(?:{{.*}})? (.*)", api.request("GET", "/metrics").body.decode(),
        re.MULTILINE))
