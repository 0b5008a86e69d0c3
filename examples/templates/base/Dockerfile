ARG BASE=debian:bookworm
FROM $BASE
RUN apt-get update \
 && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends \
      build-essential ca-certificates curl git iproute2 jq less nodejs npm openssh-client procps python-is-python3 python3-pip python3-venv sudo unzip \
 && rm -rf /var/lib/apt/lists/* /usr/lib/python3*/EXTERNALLY-MANAGED
RUN useradd --create-home --shell /bin/bash user \
 && echo 'user ALL=(ALL:ALL) NOPASSWD: ALL' >/etc/sudoers.d/user \
 && chmod 440 /etc/sudoers.d/user \
 && chown -R user:user /usr/local
ENV LANG=C.UTF-8
USER user
WORKDIR /home/user
CMD []
