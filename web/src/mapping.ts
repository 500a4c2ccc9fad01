import { useCallback, useRef, useState } from "react";
import type { Mappings } from "./answers";
import { type ApiError, callApi } from "./api";

const INPUT_FIELDS = { reveal: "pseudonyms", anonymize: "addresses" };

/**
 * Maps one address at a time. A request for another address, or `cancelMapping`, discards the
 * pending one's answer. Each request is audited, so none is repeated or retried.
 */
export function useMapping(operation: keyof typeof INPUT_FIELDS) {
  const pendingRequest = useRef<{ text: string }>();
  const [state, setState] = useState<{ isPending?: boolean; error?: ApiError }>({});
  const mapAddress = async (text: string) => {
    if (pendingRequest.current?.text === text) return;
    const request = { text };
    pendingRequest.current = request;
    setState({ isPending: true });
    const body = JSON.stringify({ [INPUT_FIELDS[operation]]: [text] });
    const result = await callApi<Mappings>(operation, { method: "POST", body });
    if (pendingRequest.current !== request) return;
    pendingRequest.current = undefined;
    setState("error" in result ? result : {});
    return "answer" in result ? result.answer.mappings[0] : undefined;
  };
  const cancelMapping = useCallback(() => {
    pendingRequest.current = undefined;
    setState({});
  }, []);
  return { ...state, mapAddress, cancelMapping };
}
