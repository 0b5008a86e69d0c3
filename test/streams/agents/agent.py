"""An agent on an official client with retries off. Usage: agent.py openai|anthropic NAME TURNS"""

import os
import sys
from collections.abc import Iterator

MAKER, NAME, TURNS = sys.argv[1], sys.argv[2], int(sys.argv[3])
URL, WORDS = os.environ["MODEL_URL"], int(os.environ["WORDS"])

if MAKER == "openai":
    import openai

    gpt = openai.OpenAI(base_url=URL + "/v1", api_key="none", max_retries=0)

    def ask(prompt: str) -> Iterator[str]:
        for chunk in gpt.chat.completions.create(model="mock", messages=[{"role": "user", "content": prompt}], stream=True):
            yield chunk.choices[0].delta.content or ""

else:
    import anthropic

    claude = anthropic.Anthropic(base_url=URL, api_key="none", max_retries=0)

    def ask(prompt: str) -> Iterator[str]:
        with claude.messages.stream(model="mock", max_tokens=1000, messages=[{"role": "user", "content": prompt}]) as stream:
            yield from stream.text_stream


for turn in range(TURNS):
    question = f"{NAME}/{turn}"
    answer = "".join(ask(question))
    assert answer == "".join(f"{question}:{word} " for word in range(WORDS)), answer
