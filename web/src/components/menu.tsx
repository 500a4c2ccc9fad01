import { type KeyboardEvent, type ReactNode, useEffect, useRef } from "react";

const MARGIN_PX = 8;

function keepInWindow(popup: HTMLElement): void {
  popup.style.translate = "";
  const overflowPx =
    popup.getBoundingClientRect().right + MARGIN_PX - document.documentElement.clientWidth;
  popup.style.translate = `${Math.min(-overflowPx, 0)}px`;
}

function closeOnEscape({ key, currentTarget: details }: KeyboardEvent<HTMLDetailsElement>): void {
  if (key !== "Escape") return;
  details.querySelector("summary")?.focus();
  details.open = false;
}

/** A drop-down that closes on Escape, and on a click outside it. */
export function Menu({
  label,
  isHighlighted,
  children,
}: {
  label: string;
  isHighlighted: boolean;
  children: ReactNode;
}) {
  const details = useRef<HTMLDetailsElement>(null);
  const popup = useRef<HTMLDivElement>(null);
  useEffect(() => {
    const closeUnlessInside = (event: MouseEvent) => {
      if (details.current && !event.composedPath().includes(details.current))
        details.current.open = false;
    };
    addEventListener("click", closeUnlessInside);
    return () => removeEventListener("click", closeUnlessInside);
  }, []);
  return (
    <details
      className="menu"
      ref={details}
      onKeyDown={closeOnEscape}
      onToggle={() => popup.current && keepInWindow(popup.current)}
    >
      <summary className={isHighlighted ? "primary" : undefined}>{label}</summary>
      <div className="stack" ref={popup}>
        {children}
      </div>
    </details>
  );
}
