import { type ReactNode, useEffect, useRef } from "react";

const MARGIN_PX = 8;

function keepInWindow(popup: HTMLElement): void {
  popup.style.translate = "";
  const overflowPx =
    popup.getBoundingClientRect().right + MARGIN_PX - document.documentElement.clientWidth;
  popup.style.translate = `${Math.min(-overflowPx, 0)}px`;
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
      const menu = details.current;
      // An invalid field stays visible, because its text has not been applied.
      if (menu && !event.composedPath().includes(menu) && !menu.querySelector(".field-error"))
        menu.open = false;
    };
    const closeOnEscape = ({ key }: KeyboardEvent) => {
      const menu = details.current;
      if (key !== "Escape" || !menu?.open) return;
      if (menu.contains(document.activeElement)) menu.querySelector("summary")?.focus();
      menu.open = false;
    };
    const controller = new AbortController();
    addEventListener("click", closeUnlessInside, { signal: controller.signal });
    addEventListener("keydown", closeOnEscape, { signal: controller.signal });
    return () => controller.abort();
  }, []);
  return (
    <details
      className="menu"
      ref={details}
      onToggle={() => popup.current && keepInWindow(popup.current)}
    >
      <summary className={isHighlighted ? "primary" : undefined}>{label}</summary>
      <div className="stack" ref={popup}>
        {children}
      </div>
    </details>
  );
}
